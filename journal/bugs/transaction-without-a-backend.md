# A transaction that had no backend refused its ROLLBACK, or lost a cancel

**Found by** two models testing the core and real clients. Cases: `hang-rollback-refused-after-begin-got-no-backend`,
`wrong-rollback-is-refused-after-a-begin-that-got-no-backend`, `hang-cancel-is-lost-while-a-deferred-begin-waits`,
`wrong-cancel-lost-while-paused-begin-waits`. One testing cancels found `hang-cancel-lost-behind-probe-of-last-statement`.

**How it showed.** After a transaction's first statement got no backend, `ROLLBACK AND CHAIN`, `ROLLBACK; RESET ALL` and pg8000's rollback
got 25P02 for ever. And a third of the cancels of such a statement were lost.

**Cause.** The proxy played the failed transaction itself, and knew only a bare `ROLLBACK`. It also did not read the client while it sought a
backend for the `BEGIN`, and took a cancel that came meanwhile for one that was older than the statement.

**Fix.** A message that the server might accept gets a backend, on which a transaction is failed first. A cancel is kept if input was
waiting when it came. That also covers the wait for a scrub, where a model that checked why cases pass found the same loss
(`hang-cancel-lost-behind-a-slow-scrub`).

**Cost.** Such a `ROLLBACK` waits for a backend, and puts one error in the server's log.

**Tests.** `TestTransactionThatGotNoBackendEndsLikeAnyFailedOne`, `TestCancelBehindAnUnreadStatementIsKept` and
`TestCancelDuringAScrubIsForAStatementThatHasArrived` in `test/sessions`.
