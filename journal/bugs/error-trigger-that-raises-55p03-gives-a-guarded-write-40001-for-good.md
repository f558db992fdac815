# A trigger's 55P03 became 40001 for good

Case: error-trigger-that-raises-55p03-gives-a-guarded-write-40001-for-good

Found by a model testing the fixes to lending and to blocked rows.

**How it showed.** A trigger raised `lock_not_available`. A guarded update got 40001 at every try.

**Cause.** A fix caused it: that for [a cancelled upsert](loss-cancelled-upsert-runs-again-with-a-later-time-and-beats-a-newer-one.md) answers 40001 for each error of a patient flush that is not known to be the row's own. That code counted as a wait for a lock.

**Fix.** A 55P03 from within the row's code goes to the client.

**Test.** The case, and `TestRowThatFailsAfterItsWaitIsNotStoredLate`.
