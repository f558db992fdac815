# Each form polled a locked table by itself

Case: `hang-locked-table-with-many-forms-starves-others`. Found by a model testing merged statements.

**How it showed.** While one table was locked and its clients used 240 column lists, inserts into every other table crawled.

**Cause.** Each form had a queue, and each queue held a flush backend for 25 ms at a time to find the table still locked.

**Fix.** A locked table's rows share one queue, whatever their forms, and so one poll.

**Cost.** None.

**Test.** `TestFormsOfALockedTableWaitTogether` in test/merging.

**Left.** Each role, and each set of settings, still polls for itself: with 240 of them and 24 backends, an insert into another table takes 400 ms
(`hang-many-settings-on-a-locked-table-slow-other-tables`). Spacing the polls [did more harm](spaced-polls-timed-rows-out.md).
