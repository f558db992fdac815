# An update that was never offered rested on a lost commit

**Found by:** a model testing the core (`loss-first-use-of-a-described-update-rests-on-a-lost-commit`).

**How it showed:** asyncpg's first use of an update by key got `UPDATE 0`, because of a commit that the standby lacked. After the failover the row matched again.

**Cause:** A count of 0 waited for the barrier only if the merge engine had said that the statement could merge. One that comes behind a Describe and a Flush is never offered to it.

**Fix:** It fails closed: in autocommit, a count of 0 waits unless the engine has said that the statement never merges, or its client is pinned.

**Cost:** An update or delete of no rows in a long pipeline now costs a barrier, and waits while the synchronous standby is away.

**Test:** That case.

**Caused by this fix:** [updates that can never merge waited too](poll-waited-for-an-absent-standby.md).
