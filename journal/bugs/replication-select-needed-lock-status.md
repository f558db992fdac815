# A SELECT on a replication connection needed pg_lock_status

Case: `wrong-replication-select-fails-without-lock-status`. Found by a model testing [the fix that caused it](replication-select-was-misjudged.md).

**How it showed.** With that function revoked, each `SELECT` on a `replication=database` connection got 42501, so no subscription or `pg_recvlogical` could start.

**Cause.** The node lists the locks after each read, to see whether it has skipped a row.

**Fix.** It first asks whether the role may. If not, the read counts as a write. The query with which subscribers and `pg_recvlogical` begin is known to write nothing, so a synchronous standby can always come back.

**Cost.** One more round trip for each read on such a connection. The other reads of such a role take a barrier, and wait for a pause and for the synchronous standby, as those that copy a newly subscribed table do.

**Test.** `TestReplicationRoleThatMayNotSeeLocksReadsAndSkipsDurably` in test/operation, which failed without the fix.
