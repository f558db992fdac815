# A killed procedure got FATAL behind its commit

Case: `loss-lib-pq-runs-a-killed-procedure-again-and-doubles-its-commits`. Found by a model testing real clients.

**How it showed.** `KILL` stopped a `CALL` that had committed some rows. lib/pq took the FATAL for a stale connection, sent the call again, and doubled them.

**Cause.** A kill chose its own error, and asked only whether a commit might not be durable. So did a kill between the messages of a pipeline, behind a `COMMIT` whose tag was still held.

**Fix.** Whatever stops a request goes through `lastWords`, which lets no FATAL out where `fate` is uncertain. See [the design](../last-words.md).

**Cost.** A killed `CALL`, `DO` or DDL in autocommit, or a pipeline with a `COMMIT`, gets 08007 even if it has committed nothing.

**Test.** `TestNoEndingOfAWaitingRequestHidesItsCommit` and `TestKillInsideAPipelineHidesNoCommit` in test/sessions.
