# Flushes in a stall filled the lock table

Case: error-flushes-in-a-stall-fill-the-lock-table

**Found by** a model reading the locks of flushes.

**How it showed.** A trigger wrote eight partitioned tables, and the synchronous standby was away. Twenty flushes of one row kept 4,141 locks, in a table that is made for about 6,400. We did not go on to a 53200.

**Cause.** Only [scattered partitions](flushes-filled-the-lock-table.md) were counted. The locks ahead of the check, those of many tables in one flush, and partitions by time were not.

**Fix.** All three count against the node's bound.

- Each table counts once in a flush, with its indexes, sequences and parents, and with the tables that its functions use.
- Rows of a table with many periods count once for each hour that their key's values have. So a live load counts as one, and a backfill as many.
- The locks ahead of the check get only what is left of the node's true share. A flush without them relies on the proof behind its rows.

**Cost.** On a default server a flush has a few hundred tables at most.

**Left.** Periods that a function writes are not counted. [Parents' partitions](error-foreign-keys-to-a-partitioned-table-fill-the-lock-table-in-a-stall.md) are since.

**Test.** The case, and `TestFlushCountsTheLocksOfTablesAndPeriods`.
