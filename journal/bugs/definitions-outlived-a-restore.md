# Definitions outlived a restore

Cases: `loss-restored-primary-keeps-undone-column-type`, `leak-restored-primary-keeps-old-function`. Found by a model testing the operator's tools.

**How it showed.** A migration was undone from a backup, and a corrected one was run. The node went on rounding values to the undone
column type, and lost a setting that the new body of a function made.

**Cause.** A definition's version was the `xmin` of its catalog rows. A restored server hands out the same transaction IDs again, as does a
standby that is promoted before it has all of the log.

**Fix.** Both versions, a table's and a hint's, include the time at which the server started. Every new backend verifies versions
before it relies on them, so no cache needed a way to be emptied.

**Cost.** Each form is studied again after a restart or a failover.

**Test.** `TestNothingLearntOutlivesARestore` in test/access.

**Still open.** `loss-definition-outlives-a-crash-that-undoes-it`. A server that recovers from one backend's crash keeps its start time. It repeats an ID only if DDL that was committed with
`synchronous_commit` off was lost, and it matters only if other DDL on the same object then gets that very ID. What was tried or weighed:

- The reset time of the background writer's statistics, in both versions. Built: the case passed. But `pg_stat_reset_shared` then counts as DDL on everything, and closed
  a backend whose client had only called a function. And the manual lets a database revoke the statistics functions, which would fail every flush.
- `pg_last_wal_replay_lsn()` has no such false alarm, but the manual lets that be revoked too. A `CASE` is no guard, since the server checks the right before it evaluates anything.
- Forgetting all definitions when a node sees a crash. Not built: a node with no backend open sees none, and the warning that names a crash is not sure to arrive.
  Forgetting them at each new backend would be sound, and would have everything studied again whenever a backend is replaced.
- A hash of the body beside `xmin`. Not built: it would pass this case and leave views, policies, triggers and column types as they are.
