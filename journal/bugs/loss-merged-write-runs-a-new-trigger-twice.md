# A merged write ran a new trigger twice

Case: loss-merged-write-runs-a-new-trigger-twice

Found by a model testing the fixes for statements that run twice. No fix caused it: 0.4.0 has it too.

**How it showed.** After a migration had added a trigger that logs by dblink, the next rows were stored once and logged twice.

**Cause.** A table's check followed the rows, and led them only every 10 ms, or every second in a crowd. So the new trigger fired in a flush that was then rolled back and sent again.

**Fix.** Each flush, and each row that runs alone, locks its tables and checks them ahead of its rows, in the same round trip. The intervals are deleted.
That costs a Bind for each form and a second check for each table in each flush.

**What remains** (reasoned, not shown). A change that commits between that check and the row can still run twice, where the table's lock does not keep it out:
a replaced function, or a trigger on a partition or on a table that a function writes. So can one that commits between a solo row and those that follow it.
To refuse the second run, a flush would need a proof of the new code, as convoys have.

**Test.** The case.
