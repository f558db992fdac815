# A crash went unnoticed without `pg_last_wal_replay_lsn`

Case: `wrong-node-misses-a-crash-if-no-role-may-read-the-end-of-recovery`. Found by a model reading the manual's limits.

**How it showed.** A reader outlived a row that the crash of one process had lost. Plans would have outlived lost DDL likewise.

**Cause.** That function was the only sign of such a crash.

**Fix.** A login that may not call it reads when the statistics were reset, which each recovery does. A change counts as a crash of unknown extent, so an operator's reset costs as much there.

**Test.** The case.
