# A row on a lost backend ran new code twice

Case: loss-row-on-a-lost-backend-runs-new-code-twice

**Found by** a model reading the check of flushes. The case showed it at the first try, for a batch, a unit and a timed upsert.

**How it showed.** A row waited for a lock, ran a trigger that had meanwhile gained a `dblink` call, and lost its backend. It was sent again, and the call was made twice.

**Cause.** The [proof after a rollback](../nothing-runs-twice.md#flushes) ran on the flush's own backend, and was skipped if that was lost. Two more unknowns counted as safe:
a row whose replies never came had not run, and a table whose verification failed for another reason than a change had not changed.

**Fix.** Such a row is `Unproved`. It parks again whatever its outcome, and its next flight proves it before anything else. Only a row whose code now outlasts a rollback gets 40001.
A backend that is lost during the proof leaves the row unproved, where it used to give a false 40001.

**Cost.** After a lost backend, one verification for each table with code or partitions. A row for which no flush backend can be had any more gets 40001, where it ran in its session.

**Test.** The case, and `TestRowOfALostBackendRunsAgainOnlyIfThatIsUndone`.
