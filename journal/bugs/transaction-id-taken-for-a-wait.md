# A transaction with an ID was taken to have waited

Cases: `loss-skipped-insert-vouches-for-row-that-is-not-durable`, `loss-procedure-ending-in-unlogged-write-is-not-durable`. Found by a model testing faults.

**How it showed.** A repeat with `DO NOTHING` succeeded although the standby lacked the row that it met. A crash lost the rows that a procedure had committed.

**Cause.** A commit with an ID settled the doubt about earlier commits, but it waits for nothing if it has written only to unlogged or
temporary tables. A merged batch had the same gap. And a skip inside a function shows in no command tag.

**Fix.** A passed-through commit settles only the doubt about itself. In a batch, only a row of a logged table vouches for a skipped one. A call of
code that holds `DO NOTHING` gets a barrier.

**Cost.** A second commit for such transactions and calls, also when they have stored rows.

**Since then.** The gaps that this left led to [a new design](hint-decided-what-was-durable.md).

**Tests.** `TestNoSuccessLeavesBeforeItsCommitIsDurable` in test/sessions, `TestUnloggedBatchMateDoesNotVouchForASkippedRow` in test/faults.
