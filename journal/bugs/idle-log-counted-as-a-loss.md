# A switchover that lost nothing ended all clients

Case: `wrong-switchover-that-loses-nothing-ends-all-clients`. Found by a model testing the operator's tools.

**How it showed.** The old primary had written a record of its own after the promotion.

**Cause.** The new one's transaction ID comes from an old checkpoint, so the log's position decided alone.

**Fix.** The position that a successor needs rises only when a transaction has ended.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
