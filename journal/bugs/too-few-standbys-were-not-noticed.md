# Too few standbys were taken for enough

Cases: `hang-read-waits-for-one-absent-standby-of-a-quorum`, `tool-check-takes-any-replica-for-the-synchronous-standby`. Found by models reading the code and following leads.

**How it showed.** With one of two synchronous standbys away, a read by dynamic SQL hung. `check` said that all was well while only an asynchronous replica was connected.

**Cause.** The node asked whether any sender had a priority, and `check` whether there was any at all.

**Fix.** Both count the streaming senders that have a priority, and compare that with the number in `synchronous_standby_names`. A role without `pg_read_all_stats` sees no priority, and counts them all.

**Cost.** None.

**Test.** The cases.
