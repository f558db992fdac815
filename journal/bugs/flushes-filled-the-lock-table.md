# Flushes over many partitions filled the lock table

Case: `wrong-flushes-over-many-partitions-fill-the-lock-table`. Found by a model that followed up suspected losses.

**How it shows.** 4,000 clients wrote to 1,000 partitions with 16 indexes each. Direct inserts into another table got 53200.

**Cause.** A flush keeps a lock on each partition and index that its rows reach, and only advisory locks were counted.

**Fix.** Where a table's partitions and indexes are over 512, each row counts as reaching a partition of its own. A node's flushes together keep to the bound that advisory locks have, or [half of a default lock table](burst-into-partitions-was-committed-in-crumbs.md). A flush
takes half of what is left at most, and its other rows follow in the same flight.

**Cost.** Such a table's batches are smaller, also when its rows in fact share a partition.

**Left open.** Tables that are partitioned only by ranges of time are exempt, since their rows nearly always share one. A backfill over a thousand of those is not counted, nor is what functions and foreign keys lock.

**Indexes that only partitions have** were not counted at first: `wrong-flushes-over-partitions-with-own-indexes-fill-the-lock-table`. Each row now counts as many as any partition has. That case was right in one run on 18, and is not kept either.

**Test.** `TestFlushKeepsToItsPartOfTheLockTable`. The case takes 40 s, and is not kept.
