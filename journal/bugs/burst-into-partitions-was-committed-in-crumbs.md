# A burst into 64 partitions was committed a few rows at a time

Case: `hang-burst-into-64-partitions-is-committed-a-few-rows-at-a-time`. Found by a model testing the fixes of merging.

**How it showed.** 4,000 inserts took 17 s, and half a second before.

**Cause.** A fix of ours counted a partition's locks for every row, even past the number of partitions, against a bound of a few hundred.

**Fix.** The count stops at the table's partitions, and the bound is at least half of a default lock table. The bursts then took 0.3 to 1.1 s, and the case of 1,000 partitions still passed.

**Test.** `TestRowsBeyondOneForEachPartitionCountNoLocks`. The case checks speed, and is not kept.
