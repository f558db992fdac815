# A client outlived a restore

**How it showed.** A server was restored to before a migration, which was then run again. An asyncpg client stayed connected, kept the old OID of an enum, and got XX000 for good.

**Cause.** Idle clients outlived every new primary of the same cluster.

**Fix.** The health check notes how far the log and the transaction IDs have come. If a new primary resumed before both, all clients are ended, as the server had ended them.

**Why both.** The log grows without transactions, so a standby that has every commit may still be behind. The control file's next ID may be that of an old checkpoint.
While transactions are open, only the log up to the previous check counts, since the rest may be commits that wait for a synchronous standby and were never acknowledged.

**Cost.** One more small query in each health check.

**Left.** Commits of the last half second before a failure go unseen, and a whole second's under load. A role that may not call `pg_control_checkpoint()` sees none.

**Test.** `wrong-prepared-insert-fails-for-good-after-a-restore`, `TestNothingLearntOutlivesARestore` and `TestOnlyLostCommitsAreARewind`.
