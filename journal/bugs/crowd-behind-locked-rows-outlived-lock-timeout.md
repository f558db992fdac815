# A crowd behind locked rows outlived its lock timeout

Cases: `wrong-crowd-behind-a-locked-row-outlives-its-lock-timeout`, `wrong-crowd-that-updates-a-locked-partition-outlives-its-lock-timeout`, `wrong-crowd-behind-a-locked-parent-table-outlives-its-lock-timeout`, `hang-lock-timeout-ends-few-waits-for-a-locked-table`. Found by models testing locks.

**How it shows.** Of 150 rows with a `lock_timeout` of 1 s behind a lock of 6 s, many were stored. The lock was on a parent row or table, a partition, or the table of a form that was yet to be studied.

**Cause.** The node [counted that timeout](merged-rows-outlived-their-timeouts.md) only at a whole table, since failed tries do not show that a row's lock has stayed in one hand.

**Fix.** The rows that do have a backend are the witnesses. A row gets 55P03 if each try has named it, and [another row with its key](busy-row-got-anothers-lock-timeout.md), or any that waits for a table, has meanwhile spent as long as its timeout on a backend.
Behind [a busy parent](children-of-a-busy-parent-timed-out.md) none does. A retry of updates by key first locks the partitioned table alone, so a wait in a row's Bind is that row's own. A study whose Parse of the form waits counts as a locked table.

**Cost.** Rows behind a locked partition are tried one by one.

**Left open.** Tables with hot keys are exempt, since a flush nearly always holds those. So are rows that run alone as suspects.
And a flush shows one blocked row, so a lock of 200 ms has gone before most of 300 rows are tried: `wrong-crowd-behind-one-lock-times-out-late`, with 285 stored despite a `statement_timeout` of 100 ms.

**Tried.** Passing through all writes whose `statement_timeout` is below a flush's. That case then had 4 stored, so it was still wrong. And in `wrong-free-row-times-out-behind-many-blocked-ones` all 50 valid rows got 57014 for others' locks. It was undone.

**Test.** `TestCrowdKeepsItsTimeouts`, with six kinds of lock.
