# A blocked row's timeout lost the server's context

Case: `wrong-blocked-rows-timeout-has-no-context`. Found by a model in an earlier test of 0.1.0.

**How it showed.** An upsert waited for a locked row until its `statement_timeout` of 80 ms. The error did not name the row, as the server's does.

**Cause.** The flush itself waited 100 ms for the lock. By then the time was up, and the node made up the error.

**Fix.** A flush usually waits 25 ms. The row then runs alone with the time that it has left, so the error is the server's.

**Cost.** None.

**Test.** `TestShortTimeoutOfABlockedUpsertHasTheServersContext` in test/merging.

**Left.** The flush's wait does not follow its rows' timeouts. One that ends before the row has had a turn still has no context: 15 ms showed that in
two runs of three.
