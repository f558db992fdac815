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
`synchronous_commit` off was lost, and it matters only if other DDL on the same object then gets that very ID. `pg_last_wal_replay_lsn()` and the
statistics' reset time would show such a recovery, but a role may lack the right to either, and every flush would then fail.
