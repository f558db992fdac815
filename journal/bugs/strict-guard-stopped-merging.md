# A guard that was too strict stopped merging for good

Case: `hang-strict-guard-stops-merging-for-good`. Found by a model in an earlier test of 0.1.0.

**How it showed.** After one bad row, every good row of a table whose `CHECK` depends on a collation was replayed.

**Cause.** The guard turned good rows away, and each of those counted as a bad row that kept it on.

**Fix.** Only a row that then fails alone keeps a guard on. One that is [wrong more often than right](../one-flush.md#finding-a-bad-row) is suspended,
whatever the reason.

**Cost.** Such a guard is tried again after 4 s, and turns a few more good rows away.

**Test.** `TestStrictGuardTurnsNoGoodRowsAway` in test/merging, with seven kinds of constraint.
