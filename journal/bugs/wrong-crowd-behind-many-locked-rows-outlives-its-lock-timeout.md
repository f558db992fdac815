# A crowd behind many locked rows outlived its lock timeout

Case: wrong-crowd-behind-many-locked-rows-outlives-its-lock-timeout

**Found by** a model testing locks. [Earlier attempts](busy-row-got-anothers-lock-timeout.md) had failed.

**How it showed.** 150 rows each waited for a parent of their own, with a `lock_timeout` of 1 s. Those without a backend were stored once the lock had gone.

**Cause.** Two failed tries do not show that a lock has stayed in one hand, and such a row has no other row as its witness.

**Fix.** A try's error names the table's row that it waited for. The flush then reads that row's `xmin` and `xmax`. If two tries that are the timeout apart were both blocked there, and found the same, one transaction has held it throughout.
`xmax` alone had been rejected, since it also names a lock that blocks nothing. Here the try shows that it blocks.

**Cost.** One query for each failed try of a row whose client has a `lock_timeout`, and which has found no backend.

**Left.** There is no witness for an uncommitted key, a row that the role may not read or that is under row security, or a server whose language does not use `"` in that context. `wrong-row-without-a-backend-outlives-its-lock-timeout-behind-a-new-key` shows the first.

**Test.** Two plays of `TestCrowdKeepsItsTimeouts`. The case has a lock of fixed length, so it is among the timed ones.
