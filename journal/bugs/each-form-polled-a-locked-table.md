# Each form polled a locked table by itself

Case: `hang-locked-table-with-many-forms-starves-others`. Found by a model testing merged statements.

**How it showed.** While one table was locked and its clients used 240 column lists, inserts into every other table crawled.

**Cause.** Each form had a queue, and each queue held a flush backend for 25 ms at a time to find the table still locked.

**Fix.** A locked table's rows share one queue, whatever their forms, and so one poll.

**Cost.** None.

**Test.** `TestFormsOfALockedTableWaitTogether` in test/merging.

Each role and each set of settings [did the same](each-setting-polled-a-locked-table.md).
