# A look-up locked every partition

Case: `wrong-one-clients-look-up-in-a-partitioned-table-fills-the-lock-table`. Found by a model testing merged writes.

**How it shows.** One client's inserts filled the server's lock table, and others' got 53200.

**Cause.** Flushes force generic plans, except where the statement's own table or its parents are partitioned.

**Fix.** Tables that look-ups and functions search count too.

**Cost.** Such rows are planned one by one.

**Test.** `TestSearchOfAPartitionedTableLocksOnePartition`.
