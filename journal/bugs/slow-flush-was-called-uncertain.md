# A flush that was only slow was called uncertain

Cases: `loss-look-then-resend-doubles-row-while-standby-is-away`, `wrong-08007-after-server-stalls-for-6-seconds`,
`wrong-hot-key-upserts-outlast-flush`. Found by a model in an earlier test of 0.1.0, and the last by one testing merged statements.

**How it showed.** Clients got 08007 where direct ones just waited: with the standby away for 35 s, after a stall of 6 s, and when many upserts of one
large document shared a flush. A client that looked for its row and sent it again, as the manual advised, had it stored twice.

**Cause.** The node gave a flush up after `flush-timeout`, 30 s, while its commit was still waiting. From PostgreSQL 17 on, the flush's own
`transaction_timeout` ended it after 5 s, and that counted as uncertain too.

**Fix.** `flush-timeout` is 0 by default, so a row that was sent waits for its true outcome. The `transaction_timeout` is set so that its error
[proves a rollback](../stuck-flushes.md#a-timeout-that-proves-a-rollback), and the rows then run again. The advice is gone.

**Cost.** A client waits for as long as the server does.

**Test.** `TestRowsWaitForAStandbyThatIsAway`, `TestRowWaitsForAServerThatStallsBeforeItsCommit` and `TestRowWaitsForAServerThatStallsForLong` in
test/faults. They make the flush slow by a stall, not by large upserts.
