# A patient flush deadlocked on a table that its row had not reached

Case: error-patient-flush-deadlocks-on-a-table-that-its-row-has-not-reached

Found by a model testing the locks of a flush's reach. [The fix that took those locks](../nothing-runs-twice.md#flushes) caused it, and no release has it.

**How it showed.** A guarded upsert waited for a row whose holder then truncated another partition, or indexed the trigger's table. One of them got 40P01.

**Cause.** The flush held the locks of its reach while it waited without a limit.

**Fix.** With those locks its row hardly waits. If it must, it waits without them.

**Test.** The case, which is among the timed ones, and `TestPatientRowDoesNotWaitForAnotherPartition`.
