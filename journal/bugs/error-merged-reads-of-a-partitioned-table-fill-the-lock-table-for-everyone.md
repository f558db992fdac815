# Merged reads of a partitioned table filled the lock table

Case: `error-merged-reads-of-a-partitioned-table-fill-the-lock-table-for-everyone`. Found by a model testing at the limits.

**How it showed.** Beside reads by key of a table with 512 partitions, statements on other tables and on direct connections got 53200.

**Cause.** A convoy binds reads to a kept statement, for which the server makes a generic plan. That locks every partition and index.

**Fix.** A read with parameters that reaches a table with partitions or children is planned for its own values. It still merges, but the server parses and plans each.

**Test.** The case, with a small lock table.
