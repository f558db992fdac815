# An upsert timed out behind a partition that it did not need

Case: error-upsert-times-out-behind-a-partition-that-it-does-not-need

Found by a model testing the locks of a flush's reach. [The fix that took those locks](../nothing-runs-twice.md#flushes) caused it, and no release has it.

**How it showed.** While an old partition was locked, a guarded upsert that met a row lock of 50 ms got 57014 under a timeout of 300 ms.

**Cause.** Its patient flush first waited 400 ms for that partition.

**Fix.** No such wait is over an eighth of the client's timeouts. A first one of 20 ms was tried, and had rows meet a short migration's trigger more often. A row that is seen to wait for another row stops asking for the partition.

**Test.** The case, which is among the timed ones, and `TestPatientRowDoesNotWaitForAnotherPartition`.
