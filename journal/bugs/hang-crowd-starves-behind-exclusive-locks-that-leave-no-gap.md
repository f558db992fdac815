# A crowd starved behind exclusive locks that left no gap

Case: hang-crowd-starves-behind-exclusive-locks-that-leave-no-gap

**Found by** a model testing [constant DDL](../constant-ddl.md#what-is-left). The refusals that it saw no longer showed, and nor did those beside `ALTER ROLE SET`, in one run of 20 s each.

**How it showed.** Of 100 clients on 12 backends, some waited for all 20 s of the locks.

**Cause.** Only rows with a backend had a place in the lock's queue, and no flush ever found the table free.

**Fix.** They [wait together](error-updates-of-a-hot-row-starve-behind-a-queue-of-transactions.md), as the rows of a hot key do. The long wait is then for the table's lock alone. The longest insert took 1.6 s.
At first it changed little, since rows may not follow a first round trip that has taken over 500 ms. Such a flush now has one round trip.

**Left.** Units, solo rows and clients with a `lock_timeout` still need a backend each.

**Test.** `TestCrowdGetsThroughLocksThatLeaveNoGap`. The case goes by times, so it is among the timed ones.
