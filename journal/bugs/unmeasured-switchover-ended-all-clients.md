# A switchover in a pause ended all clients where positions are withheld

Case: `wrong-paused-switchover-ends-all-clients-without-a-wal-function`. Found by a model testing the operator's tools.

**How it showed.** Every held insert failed, though nothing was lost.

**Cause.** An unknown position counted as zero. An earlier fix had caused it.

**Fix.** With no position, a switchover in a pause is taken to have lost nothing.

**Cost.** There, clients outlive the promotion of a lagging standby in a pause.

**Test.** The case, in test/known/fixed.
