# A crowd behind one parent was tried row by row

Case: `wrong-crowd-behind-one-lock-times-out-late`. Found by a model testing recent fixes to merging.

**How it showed.** 300 inserts needed one locked parent row. Their `statement_timeout` came up to 500 ms late, and some were stored meanwhile. Free rows behind a larger crowd timed out.

**Cause.** Only a flush could show that a row needs the lock, and each flush shows one. Until then a row was [excused](blocked-rows-excused-each-other.md).

**Fix.** When a plain insert has waited in a foreign key's check, the node remembers that key's values for a second. Rows with the same get no excuse. Once the lock has lasted
for a turn alone, they also skip the flush. The first to be stored sends those that have had no turn back to their queue.

**Cost.** The parent is known by the query in the error's context. A wrong guess makes a row run alone, or costs it its excuse.

**Test.** `TestCrowdBehindOneParent` in internal/merge, under a fake clock, seen to fail without the fix. `TestParentIsKnownByItsCheck` in internal/merge/plan.

**Tried on paper.** One turn at a time for a parent, as for an upsert's key. Between locks that follow each other, only one row would then get in.

**Left.** Rows with different parents, or with a conflict clause, are still found one by one. The case now has different parents.
