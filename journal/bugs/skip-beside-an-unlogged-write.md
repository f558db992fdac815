# A skip beside an unlogged write was not waited for

Case: `loss-crash-after-skip-beside-an-unlogged-write`. Found by a model that generated statements with skips.

**How it showed.** `WITH new AS (INSERT .. DO NOTHING) INSERT INTO unlogged ..` succeeded, and a crash lost the row that it had met.

**Cause.** Its tag counts a row and its transaction has an ID, so its commit was taken to wait. But it has written nothing to the log.

**Fix.** If a transaction may have skipped a row, its raise also asks whether it has locked both a logged table and another for writing. Then a barrier follows, as it does if there is no ID.

The same generator showed that a `MERGE` which inserts only missing rows can skip without those words. One of no rows now counts like an insert of none.

**Cost.** One more look at the server's locks, about 0.1 ms, in each passed-through transaction with `DO NOTHING` or dynamic SQL. A second commit for those that write to both kinds of table, and for a `MERGE` of no rows.

**Test.** Two rows of `TestNoSuccessLeavesBeforeItsCommitIsDurable` in test/sessions, which failed without the fix.
