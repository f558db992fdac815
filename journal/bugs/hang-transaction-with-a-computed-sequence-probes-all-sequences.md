# A slow transaction with a computed sequence tried all sequences

Case: hang-transaction-with-a-computed-sequence-probes-all-sequences

Found by a model testing changes to the pool.

**How it showed.** Among 30,000 sequences, each commit of a transaction of over a second took most of a second more.

**Cause.** [The fix for a draw by a computed name](error-currval-fails-once-a-database-has-over-64-sequences.md) caused it. Without the counts it tried every sequence.

**Fix.** It tries 1,024 at most. The commit and the next read then took 26 ms, on a busy machine.

**Test.** The case, which compares times and so is not in CI.
