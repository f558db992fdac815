# The skipped insert of an atomic body was not durable

Case: `loss-skipped-insert-of-an-atomic-body-is-not-durable`. Found by a model testing rows that share a batch.

**How it shows.** A merged call skipped its row for one that was not on disk yet, and succeeded. After a crash there was no such row.

**Cause.** A body in quotes and a parsed one have readers of their own. The second did not note `ON CONFLICT`, `MERGE` or a row mark, so the flush took no barrier.

**Fix.** It notes the first, and refuses the others and `DO SELECT`.

**Cost.** Such bodies merge no more than quoted ones.

**Test.** The case.
