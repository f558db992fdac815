# A count of 0 rested on a lost commit, if the statement had waited for a lock

Case: `loss-delete-that-waited-for-a-lock-rests-on-a-lost-commit`. Found by a model testing the cluster under faults.

**How it showed.** A `DELETE` by key waited for another's asynchronous delete, was told that the row was gone, and after a crash the row was back.

**Cause.** A flush follows a count of 0 with a barrier. A row that meets a lock is handed back to its session, which did not.

**Fix.** `UPDATE 0` and `DELETE 0` need the barrier in any request that the merge engine has handed back, or has let pass only because its form was not yet studied or is resting.
We did not extend that to all updates: a queue that polls would pay a commit for each empty poll, and nothing promises it one.

**Cost.** Such a statement waits for an absent standby, as its merged twin does.

**Test.** `TestCountOfNoneBehindALockWaitsForTheStandby`.
