# Backdated rows came behind a reader's lock

Case: `loss-backdated-rows-land-behind-a-closed-rollup`. Found by a model testing the changes to merging.

**How it shows.** A job takes a cut-off, waits for all writers by locking the table, and sums up the earlier rows. After a stall, rows were stored behind it with a time before its cut-off.

**Cause.** [The fix for rounded times in keys](rows-keyed-by-a-rounded-time-were-dropped.md) gave every row of such a table the time of its arrival, when it held no lock. No release had this.

**Considered.** Spacing such rows forward from the flush's start. The flush would wait a millisecond for each, and the table could have only one at a time.

**Fix.** Only rows that share the rest of their key with a batch mate get that time. All but one of them would otherwise be dropped.

**Cost.** None; the other rows are copied again.

**Left open.** Those rows can still come behind such a job: `loss-backdated-rows-of-one-key-land-behind-a-closed-rollup`. That is milder than their loss.

**Test.** `TestRoundedTimeInAKeyIsThatOfTheRowsArrival`.
