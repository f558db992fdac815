# A timed upsert that waited out a migration ran its new trigger twice

Case: loss-timed-upsert-that-waits-out-a-migration-runs-its-new-trigger-twice

Found by a model testing the check ahead of a flush's rows. 0.4.0 has it too.

**How it showed.** Upserts with their time of arrival waited for a migration on a partition, or on a unit's second table. Its new trigger logged each once too often.

**Cause.** A patient flush locked only its first table ahead of its check, and then waited without a limit.

**Fix.** It locks and checks each table, with its partitions, ahead of that table's first row. See [the design](../nothing-runs-twice.md#flushes).

**Test.** `TestPatientRowThatWaitsOutAMigrationRunsItsCodeOnce`. The case is among the timed ones: a commit within one of a row's tries of 2 ms gives 40001, which it counts as a bug. That happened in 4 of 20 runs beside a build, and in none of 18 without. No row ran the trigger twice.

**Why that stays.** While a partition is locked, a row must now and then try without the locks ahead of its check, since it may not need that partition. A migration that commits between that check and the row's own lock has its trigger run, and the check behind fails.
Load stretches that window. To commit all the same would be unsound: the backend need not have the settings that the new code reads, and the node may answer `RETURNING` from values that the trigger has changed.
`error-write-behind-a-row-lock-gets-40001-when-its-function-is-replaced` has the same cause. There only the old code has run, but nothing shows that: the server's counts of reads of `pg_proc` rise on any cold backend too.
