# Seconds of rows are dropped if the synchronous standby is not listed

Case: loss-seconds-of-rows-are-dropped-if-the-synchronous-standby-is-not-listed

Found by a model testing the fixes for failovers. Caused by a fix.

**How it showed.** Commits waited for `pg_receivewal`. The node took a listed standby that lacked five seconds of rows.

**Cause.** Beside a synchronous standby, a check's commit counted only once a listed standby had it.

**Fix.** It counts unless the slots of all WAL senders show that none has it; see [confirmed-commits](../confirmed-commits.md).

**Test.** The case, and `primary/quorum_test.go`.
