# A prepared MERGE without an INSERT waited for the standby

Case: `hang-prepared-merge-that-cannot-insert-waits-for-an-absent-standby`. Found by a model testing [the neighbouring fix](merge-without-insert-waited.md).

**How it showed.** With the standby away, a `MERGE` that only updates hung if it found no row, and was sent in the extended protocol or named a column such as `inserted_at`.

**Cause.** Its text was searched for the letters `insert`, and an Execute has no text at hand.

**Fix.** The analysis of a text notes `THEN INSERT`, and `MERGE 0` is a skip if any statement of the transaction has that. It still is one in an SQL `EXECUTE`, and for a statement that the session does not know.

**Cost.** None: it only removes barriers.

**Test.** `TestMergeWaitsForTheStandbyOnlyIfItMayInsert` in test/sessions, which failed without the fix.
