# Failed batches used up a sequence

Cases: `wrong-batch-wastes-the-last-values-of-a-sequence`, `wrong-few-bad-rows-use-up-a-sequence`. Found by a model in an earlier test of 0.1.0.

**How it showed.** With 50 values left and 96 clients, nearly all got 2200H and the values went unused. With 1% of rows refused by row security, each
stored row cost several IDs.

**Cause.** A batch draws for all of its rows, and a rollback gives none back. Where no guard could see the error, the rest of a large batch was sent
again for each bad row.

**Fix.** A sequence's last 8,192 values go to rows that run alone. While a queue's flushes fail with no guard to add, its batches are cut to a size
that seldom fails, or get a statement for each row.

**Cost.** Such loads merge less. A table passes through if its sequence has under a million values and the role may not read it.

**Test.** `TestLastValuesOfASequenceAreNotWasted`, `TestLastValuesOfANamedSequenceAreNotWasted` and `TestBadRowsWasteFewIDs` in test/merging. The last
allows 1.3 IDs for a row, where 0.1.0 took 2.0 to 2.3.

A sequence of over 2^33 values was tested only every 10 ms, so `setval` to its end could still waste some. Each flush tests it now. A batch that is sent again
leaves a gap, as any rollback does.

A sequence that has been restarted is [a bug of its own](restarted-sequence-was-taken-for-new.md).
