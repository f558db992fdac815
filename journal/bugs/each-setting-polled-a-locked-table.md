# Each role and set of settings polls a locked table (open)

Case: `hang-many-settings-on-a-locked-table-slow-other-tables`. Found by a model testing merged statements.

**How it shows.** While clients with 240 sets of settings wait for one locked table, an insert into another table takes 400 ms on a node with 24 backends.

**Cause.** Each set has a queue, and each queue holds a flush backend for 25 ms at a time to find the table still locked.

**Tried, and undone.** One schedule for all polls [timed rows out](spaced-polls-timed-rows-out.md).

Then the other queues slept while one's ticket waited for the table. That cured the case, but a model testing it showed that a second role slept through the gap between two locks,
and timed out (`wrong-sleeping-queue-misses-the-gap-between-two-locks`). Sleeping only after a failed try for a ticket mended that. With 24 roles and locks of 2 s back to back, though, 218 rows
got in where 539 had, and two were refused with 53000. Those errors are worse than the delay, so no queue sleeps.

`TestSecondQueueGetsInBetweenTwoLocks` in internal/merge stays, and fails with the first version.
