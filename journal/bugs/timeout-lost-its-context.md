# A blocked row's timeout lost the server's context

Case: `wrong-blocked-rows-timeout-has-no-context`. Found by a model in an earlier test of 0.1.0.

**How it showed.** An upsert waited for a locked row until its `statement_timeout` of 80 ms. The error did not name the row, as the server's does.

**Cause.** The flush itself waited 100 ms for the lock. By then the time was up, and the node made up the error.

**Fix.** A flush usually waits 25 ms. The row then runs alone with the time that it has left, so the error is the server's.

**Cost.** None.

**Test.** `TestShortTimeoutOfABlockedUpsertHasTheServersContext` in test/merging.

**A shorter timeout** (`wrong-very-short-timeout-has-no-context`, 15 ms) ended before the row had a turn. The lock timeout of a statement with only that row has the
same context, so the row keeps it, and a timeout or cancel that the node answers itself repeats it. The test has both lengths, and the shorter fails without this fix. A row that has not run at all
has no context, like a direct one that queues behind another waiter.
