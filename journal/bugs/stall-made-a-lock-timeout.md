# A stalled link turned a short lock into a lock timeout

Case: `wrong-stall-turns-a-short-lock-into-a-lock-timeout`. Found by a model testing [the fix](lock-timeout-starts-again-in-a-replay.md) that caused it.

**How it showed.** A table was locked for 0.4 s while the server's link stalled for 1.2 s. One insert in five with a `lock_timeout` of 1 s got 55P03.

**Cause.** The node took a poll's failure to show that the table was locked when it read that failure.

**Fix.** It counts only for the time at which the poll's flight began.

**Cost.** A true timeout comes one poll later, about 25 ms.

**Test.** `TestStalledLinkMakesNoLockTimeout` in internal/merge, under a fake clock, seen to fail without the fix.
