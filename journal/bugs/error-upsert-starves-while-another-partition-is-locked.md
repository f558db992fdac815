# An upsert starved while another partition was locked

Case: error-upsert-starves-while-another-partition-is-locked

Found by a model testing the locks of a flush's reach. [The fix that took those locks](../nothing-runs-twice.md#flushes) caused it, and no release has it.

**How it showed.** A guarded upsert of a busy row waited until an unrelated partition was free.

**Cause.** Its patient flush took turns between that partition and 2 ms for the row, and so never kept a place in the row's queue.

**Fix.** After four turns it waits for the row alone. If it was the partition that it needed, and that gains code which no rollback undoes, it runs that once and gets 40001.

**Test.** The case, which is among the timed ones.
