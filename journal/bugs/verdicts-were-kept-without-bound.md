# Verdicts were kept without a bound

Cases: `crash-long-transaction-with-savepoints-exhausts-memory`, `crash-verdicts-of-many-databases-exhaust-memory`. Found by a model testing under stress.

**How it showed.** Numbered savepoints grew a node until it was killed, in one long transaction or in many databases.

**Cause.** A transaction kept each distinct verdict for its check, and each database had a cache of its own.

**Fix.** Of a verdict that rests on no definition a transaction keeps only the kinds, and so it does of all past 4 MB. Then its check is refuted, and the backend is swept and closed.
All databases share one cache. Not caching such verdicts would have scanned each `COMMIT` anew, and left aliases and cursors.

**Cost.** A transaction of some thousand different queries costs a connection. Past that bound, a statement whose look-up fails makes an owner.

**Test.** `TestLongTransactionKeepsBoundedMemory`, `TestDatabasesShareNoVerdict`, and the second case.
