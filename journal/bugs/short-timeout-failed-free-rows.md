# A short timeout failed rows that needed no lock

Cases: `wrong-short-timeout-fails-rows-that-need-no-lock`, `wrong-short-timeout-fails-a-burst-of-inserts-with-a-trigger`. Found by a model testing locks under merged writes with triggers. No release had this.

**How it shows.** A table had a trigger, its clients a `statement_timeout` of 500 ms, and forty of them waited for one locked row. Updates of other rows got 57014. So did over half of a burst of 600 inserts, with no lock at all.

**Cause.** [Such rows were replayed untried](merged-rows-outlived-their-timeouts.md). A table's replays share a few backends, so free rows timed out behind those that waited there.

**Fix.** They are flushed again, and the flush's rows run under the shortest such timeout. A row that outlasts it is replayed by its session, so only the server gives a client 57014. One that needs a lock is blocked like any other.

**Cost.** A slow row runs two or three times before its client gets the error.

**Test.** `TestShortTimeoutFailsNoRowBehindOthersLock`, and `TestStatementTimeoutEndsASlowTrigger` as before.
