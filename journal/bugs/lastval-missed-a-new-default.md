# lastval() missed a new default

Case: `wrong-lastval-misses-a-default-added-meanwhile`. Found by a model testing [an earlier fix](lastval-ran-a-query-for-each-row.md).

**How it showed.** A migration gave a column a `nextval` default, and `INSERT .. SELECT lastval()` stored an earlier transaction's ID in every row.

**Cause.** Each call watched only the sequences that the hint named. The check of the hint could not see DDL that came after its snapshot, or while the insert waited for its table.

**Fix.** The check counts only under READ COMMITTED, and notes the backend's sign of DDL. The statement compares that sign once it has its locks, and runs the exact query for each call if it differs.
It always does so if it reaches a user's function, a domain or partitions, which those locks do not protect.

**Cost.** In those cases, and under REPEATABLE READ, each call for an earlier transaction's value runs a query. An earlier trial took 1.07 s for 5,000 rows in place of 17 ms.

**Tried before.** The limit to READ COMMITTED alone, which left the insert that waits.

**Still open.** That cost can run a large insert into its timeout (`wrong-lastval-for-many-rows-runs-into-the-timeout`). Comparing the sign at each call was considered for partitions, and not built:
the check of the hint covers neither a partition's own constraints nor the triggers of more than 200 partitions, so wrong IDs could come back.

**Test.** `TestLastvalSeesADefaultThatIsAddedMeanwhile` in test/sessions, which failed without the fix. `TestLastvalRunsNoQueryForEachRow` looked for the query in the text, and now counts its scans.
