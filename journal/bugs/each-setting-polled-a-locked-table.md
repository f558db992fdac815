# Each role and set of settings polled a locked table

Case: `hang-many-settings-on-a-locked-table-slow-other-tables`. Found by a model testing merged statements.

**How it showed.** While clients with 240 sets of settings waited for one locked table, an insert into another table took 400 ms on a node with 24 backends.

**Cause.** Each set has a queue, and each queue held a flush backend for 25 ms at a time to find the table still locked.

**Fix.** While one queue's ticket waits in the server for the table, the others sleep. The end of that wait wakes them all, and a new row wakes its own queue.
A queue that has a ticket polls as before, so that it is in time to use it.

**Cost.** All queues still poll once whenever a ticket's wait ends, and every 2 s. Those with a `lock_timeout` do not sleep.

**Test.** `TestManySettingsLeaveTheirLockedTableToOneTicket` in internal/merge, under a fake clock, seen to fail without the fix.

**Tried.** One schedule for all polls [timed rows out](spaced-polls-timed-rows-out.md). Both of that bug's cases pass with this fix.
