# An ANALYZE made convoys log errors

Found by the test suite.

**How it showed.** The server logged "pgcarpool sends a statement again" for ordinary reads beside an `ANALYZE`.

**Cause.** A fix caused it: that against [reads that ran twice](../nothing-runs-twice.md) put a guard at a convoy's head, which failed at any change of a relation. It was left out for a second after a change, so the test saw it only on slow cores.

**Fix.** The guard is deleted. Each convoy looks in a round trip of its own.

**Test.** `TestOrdinaryWorkAndAnalyzeLogNoErrorOnTheServer`, which now has two seconds without a change first.
