# A MERGE in a function skipped its row unseen

Suspected by a model that read the neighbouring fixes, and reproduced by the one that fixed it.

**How it showed.** With the synchronous standby away, a function whose `MERGE .. WHEN NOT MATCHED THEN INSERT` met its row succeeded at once, so a failover could have lost that row.
So did a `DO`, an `EXPLAIN ANALYZE`, and on 18 a `MERGE` inside `WITH` or `COPY`.

**Cause.** Only the tag `MERGE 0` [counted as a skip](skip-beside-an-unlogged-write.md), and these statements have other tags.

**Fix.** A `MERGE` with an `INSERT` counts as a [`DO NOTHING`](skip-went-unseen.md) wherever no tag shows its count, also in a `BEGIN ATOMIC` body.

**Cost.** That of `DO NOTHING` in the same place: one more commit after a simple Query, or if the transaction has stored nothing, and a wait for an absent standby even if the `MERGE` has not run.
A client's own `MERGE` costs what it did.

**Not covered.** Code that reads first, and inserts only if it finds no row. That is a read, and no read waits for what it has seen to be durable.

**Test.** `TestMergeThatShowsNoCountMakesTheRowThatItMetDurable` in test/sessions, which failed without the fix.
