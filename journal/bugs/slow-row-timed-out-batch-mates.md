# A slow row used up the timeouts of its batch mates

Case: `wrong-slow-row-times-out-batch-mates`. Found by a model testing merged statements.

**How it showed.** Beside one `crypt()` of high cost, 5 of 64 quick rows got 57014 from their own `statement_timeout` of 2 s.

**Cause.** Each flush that has the slow row takes 800 ms to roll back, and that time counted for all of its rows.

**Fix.** A row is credited with the time of each flush that a row has rolled back, unless it is known to be that row. Its timeout comes that much later.
A row that parks again also no longer sets its queue's timer by the time at which it first came, which made it wait as long again.

**Cost.** Batch mates still wait while the slow row is being found. They succeed late, where they failed.

**Test.** `TestSlowRowTimesOutNoBatchMate` in internal/merge, under a fake clock.

**Tried.** A test against a real server passed without the fix if it tried again on a busy machine, since the node then sends such rows one by one.
