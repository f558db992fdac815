# Definitions outlived a crash

Case: `loss-definition-outlives-a-crash-that-undoes-it`. Found by the model that fixed [the same after a restore](definitions-outlived-a-restore.md).

**How it showed.** A crash undid DDL that had been committed with `synchronous_commit` off. Other DDL on that function got the same transaction ID, and a setting that the new body made was lost.
A table's new default went unseen in the same way, and its inserts went on merging.

**Cause.** A version is made of `xmin` and the server's start time, and a server that recovers from one process's crash keeps that time.

**Fix.** Each new backend is asked where the last recovery ended. When that changes, the node forgets its hints and studies its forms again. The question is a query of its own,
so a role that may not call `pg_last_wal_replay_lsn` loses nothing by it: any other login, such as the proxy's own, tells the node.

**Cost.** One more round trip for each new backend, and for such a role an error in the server's log. Each form is studied again after a crash.

**What was tried or weighed.**

- The reset time of the background writer's statistics, in both versions. Built: the case passed. But `pg_stat_reset_shared` then counted as DDL on everything.
- The replayed position in both versions. A database may revoke that function, which would fail every flush. A `CASE` is no guard, since the server checks the right before it evaluates anything.
- Forgetting all definitions at each new backend is sound, but has everything studied again whenever a backend is replaced.

**Test.** `TestNothingLearntOutlivesACrash` in test/access. Both its function and its default failed without the fix.
