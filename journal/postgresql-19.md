# All suites on PostgreSQL 19

We ran the Go suites and the cases once on 19.0, at 6f0bb9be, with a load average of over 100 on 32 cores. CI has only 15 to 18.
**Three tests failed for their own assumptions, and none for a fault of the node.** They are mended, and pass on 19. The suites of drivers, packaging and Patroni, and the timed cases, were not run.

Of the cases, 885 runs passed, 1 failed, 21 were skipped, and 91 showed an open bug. One of those is 19's alone: `error-wait-for-lsn-fails-ahead-of-an-execute-in-a-block-on-19`.

| Failure | Cause | Change |
|---|---|---|
| `TestPassingChangeIsNotTakenForAnotherTables/parent`, always | 19 checks a foreign key by probing the parent's index, and plans no query. So the trap makes no setting, directly either: `4MB` there, and `4321kB` on 15 and 18 | It expects that on 19. A new play has a partitioned parent, for which 19 still plans |
| `hang-cdc-stream-stays-on-the-cluster-that-its-database-has-left`, always | The node did end the stream. But 19's `pg_recvlogical` resumes at its last position, which lay beyond the row in the other cluster's log | That log is moved ahead first. A real consumer must drop its position when its database moves |
| `TestSessionIsFollowedPastItsBounds/clock_words`, once | The direct connection read a prepared `'now'` twice, and the node once. The server does so after an `ANALYZE` of the table, or much DDL elsewhere. Which it was is not known | It has a server of its own, with no autovacuum |
| Two tests of PostGIS, and three of memory | Our build of 19 has neither PostGIS nor lz4 | None. These are untested on 19 |

## The lock table

19 no longer lets the lock table grow into spare shared memory, and doubles the default of `max_locks_per_transaction` to 128. With 100 connections and a setting of 64, one session could take so many locks:

| 15 | 18 | 19 |
|---|---|---|
| 12,800 | 14,900 | 8,700 |

A node reckons with the product of the two settings, here 6,400, which 19 still holds. The three cases of a full lock table are right on 19, that of partitions with their own indexes also with a setting of 64.
But an old `postgresql.conf` that says 64 leaves less slack there, for the locks that a node does not count, and for many nodes.
