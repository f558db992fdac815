# Writes on a replication connection met neither the pause nor the durable commit

Cases: `loss-pause-lets-replication-connection-write` and `loss-crash-after-commit-on-replication-connection`. Found by a model that tested
neighbouring fixes.

**How it showed.** An `INSERT` over a `replication=database` connection committed after `PAUSE` had returned. With `synchronous_commit=off`, a crash lost
acknowledged rows.

**Cause.** Such a connection takes SQL too, and its bytes were copied unread.

**Fix.** Its requests go to the server one at a time. Replication commands, and statements such as `BEGIN` and `SET`, pass at once. A query of
reads such as `SELECT` and `COPY` runs in a transaction, and is a write if the server has given that an ID. Anything else is a write. A write waits out a pause, a pause
waits for its transaction, and its commit's success is held until a [barrier](../durable-commits.md) has followed.

**Judged on paper.** Treating all SQL as a write is simpler. But every subscriber starts with a `SELECT`, so it could not connect during a pause, and
one that is the synchronous standby would wait for itself. Logging in with `synchronous_commit=on` is undone by one `SET`. Logging in read-only refuses
the heartbeats of change-capture tools.

**Cost.** Three more round trips for a read outside a transaction, and one more commit for a write. A write that changes nothing also waits for
a synchronous standby. The stream itself is split into messages, but not read.

**What that broke.** A model testing the fix found `hang-read-on-replication-connection-waits-for-the-standby`: at first any semicolon, `WITH` or `FETCH` made
a write. Each statement is now judged by itself. And `wrong-replication-client-is-told-a-local-time-zone`: what the proxy's `COMMIT` reported overtook
a value that was held back, and now queues behind it.

**Open.** `hang-read-in-its-own-transaction-on-a-replication-connection`: where one query reads and also begins or ends a transaction, nothing fits in before the commit.
Leaving the barrier out if no transaction has completed meanwhile was judged on paper: a function's skipped insert would then succeed before the row that it met is durable.

**Tests.** `TestKindOf`, and those in test/operation/replication_sql_test.go. `TestSubscriberCatchesUpThroughAPausedNode` and `TestReplicationConnectionAnswersAsADirectOne` hold what must not change.
