# no-merge missed a partitioned table's rows by the other name

Case: tool-no-merge-misses-a-partitioned-tables-rows-by-the-other-name

**Found by** a model testing the operator's tools.

**How it showed.** With a partitioned table in `no-merge`, rows that named a partition still shared transactions, and the reverse.

**Cause.** The list was compared only with the names that the statement and its functions write.

**Fix.** A table's facts have the names of all tables above and below it, also for what its functions write. They are sorted, so a row costs a binary search for each listed name.

**Cost.** One listed partition stops the merging of all rows that name its parent. Merged reads still go by the name alone.

**Test.** The case.
