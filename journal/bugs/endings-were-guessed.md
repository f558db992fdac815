# Endings were guessed

Cases: `hang-asyncpg-pool-still-loses-slots-after-a-goodbye`, `wrong-drain-fails-every-statement-of-a-reader-for-30-seconds`, `hang-lost-commit-wedges-psycopg-executemany`,
`wrong-sync-behind-a-query-commits-but-gets-08006` and `wrong-failed-transaction-is-idle-after-a-lost-backend`. Found by models that ran drivers under faults.

**Cause.** Every client got the waits that only one behind HAProxy needs. And after a lost backend the node made up an error or a status from what the request would have done, had it succeeded.

**Fix.** [The waits only behind a balancer, and no reply for a bare Sync](../endings.md). A Sync behind a Query inside a pipeline counts as one that may commit.

**Tests.** `TestStatusAfterAnErrorAndALossIsTheServers` in test/sessions, and the cases.
