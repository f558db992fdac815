# Foreign keys to a partitioned table filled the lock table

Case: error-foreign-keys-to-a-partitioned-table-fill-the-lock-table-in-a-stall

**Found by** a model testing stalls. 0.4.0 has it too.

**How it showed.** 5,000 clients of two nodes inserted children of a table with 1,024 partitions while the standby was away. The server had 26,422 locks, and a direct read and 355 inserts got 53200.

**Cause.** A row's parent locks a partition with its indexes, and that was not [counted](error-flushes-in-a-stall-fill-the-lock-table.md).

**Fix.** It counts like a partition of the row's own table. And the room that a node may count on in any case is now its even share among the nodes. The case then had 5,985 locks.

**Cost.** Children of such a table have smaller batches, also if they share a parent. In a fleet on a default lock table, a flush has a few dozen tables.

**Test.** `TestFlushCountsTheLocksOfOtherTables`. The case takes 30 s and 5,000 clients, so it is among the timed ones.
