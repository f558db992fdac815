# A merged write ran a new trigger twice

Case: loss-merged-write-runs-a-new-trigger-twice

Found by a model testing the fixes for statements that run twice. No fix caused it: 0.4.0 has it too.

**How it showed.** After a migration had added a trigger that logs by dblink, the next rows were stored once and logged twice.

**Cause.** A table's check followed the rows, and led them only every 10 ms, or every second in a crowd. So the new trigger fired in a flush that was then rolled back and sent again.

**Fix.** Each flush, and each row that runs alone, locks its tables and checks them ahead of its rows, in the same round trip. The intervals are deleted.
That costs a Bind for each form and a second check for each table in each flush.

Partitions, other tables and replaced functions [came later](../nothing-runs-twice.md#flushes).

**Test.** The case.
