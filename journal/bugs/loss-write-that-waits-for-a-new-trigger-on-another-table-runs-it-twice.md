# A write that waited for another table ran its new trigger twice

Case: loss-write-that-waits-for-a-new-trigger-on-another-table-runs-it-twice

Found by a model testing the check ahead of a flush's rows. 0.4.0 has it too.

**How it showed.** A migration gave a partition, or a table that a function writes, a trigger that logs by dblink. Rows that waited for it were stored once and logged twice.

**Cause.** The check ahead of the rows stood behind only the lock of each statement's own table.

**Fix.** It also waits for partitions and for the tables that functions use. Rows that may have run new code all the same are proved again, or get 40001. See [the design](../nothing-runs-twice.md#flushes).

**Test.** The case, `TestRowThatWaitsOutAMigrationRunsItsCodeOnce` and `TestRowThatHasMetAReplacedFunctionRunsAgainOnlyIfThatIsUndone`.
