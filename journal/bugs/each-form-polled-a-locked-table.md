# Each form polled a locked table by itself

Case: `hang-locked-table-with-many-forms-starves-others`. Found by a model testing merged statements.

**How it showed.** While one table was locked and its clients used 240 column lists, inserts into every other table crawled.

**Cause.** Each form had a queue, and each queue held a flush backend for 25 ms at a time to find the table still locked.

**Fix.** A locked table's rows share one queue, whatever their forms, and so one poll.

**Cost.** None.

**Test.** `TestFormsOfALockedTableWaitTogether` in test/merging.

**Each role and each set of settings** still had a poll of its own: with 240 of them, an insert into another table took 400 ms. A node now spaces all such polls so that they
take half of its flush backends at most, and that insert takes 1 ms. So many queues notice the lock's end up to 0.9 s late. `TestManySettingsOnALockedTableLeaveBackendsFree` in
internal/merge shows it. A version of it with a real server passed without the fix on a busy machine.
