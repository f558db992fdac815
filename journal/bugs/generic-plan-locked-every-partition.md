# A foreign key's check waited for a partition that no row needed

Case: `hang-locked-partition-stops-inserts-that-do-not-need-it`. Found by a model in an earlier test of 0.1.0.

**How it showed.** With one partition of a parent table locked, inserts that pointed into another stopped. Direct ones went on.

**Cause.** Flushes forced generic plans, and a generic plan for the key's check locks every partition. So did the guard for parents.

**Fix.** A table with a partitioned parent is flushed with custom plans. A guard that waits for a lock is suspended.

**Cost.** The server plans those checks for each row.

**Test.** `TestLockedPartitionOfAParentStopsNoOtherRow` in test/merging.
