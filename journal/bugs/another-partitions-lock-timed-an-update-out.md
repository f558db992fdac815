# Another partition's lock timed an update out

Case: `wrong-lock-on-another-partition-gives-an-update-a-lock-timeout`. Found by a model testing the mended bugs a second time.

**How it shows.** While one partition was locked, updates of rows in another got 55P03. No release had this.

**Cause.** [Counting `lock_timeout` in the node](merged-rows-outlived-their-timeouts.md) took any table lock that stopped a flush for the wait of all its rows. But a flush of updates locks every partition.

**Fix.** The wait counts only for rows of the shape whose statement waited, and only if that locks no more than they would: no check, no guard, and no update by key of a partitioned table.

**Cost.** The other rows outlived their `lock_timeout` while they got no backend, until [a later fix](crowd-behind-locked-rows-outlived-lock-timeout.md).

**Test.** `TestLockOnAnotherPartitionGivesNoLockTimeout`.
