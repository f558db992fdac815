# The notices of a batch exhausted memory

Case: `crash-notices-of-merged-updates-exhaust-memory`. Found by a model testing the bounds on memory.

**How it showed.** A trigger raised a notice of 1 MB for each of 400 merged updates, and the node grew far past its limit of 200 MiB.

**Cause.** A flush holds notices until it has committed, and they did not count towards its size.

**Fix.** They count [as results do](wide-results-of-a-batch-exhausted-memory.md). After a row with over 64 KB of them, its form runs alone, but for one row in 64.

**Tried.** With smaller batches alone the node still took 470 MB. It now took 221 and 249 MB, where the case allows 250.

**Cost.** Such rows merge less, or hardly at all.

**What remains.** That goes by a form's last row. Nothing bounds the notices of its first batch, or of the first after they have grown.

**Tests.** `TestBatchIsCutByItsNotices` and `TestRowsWithHugeNoticesRunAlone`.

Tried since: 100 rows whose notices grew from 1 byte to 4 MB arrived together. All were answered, and the node peaked at about 100 MB.
