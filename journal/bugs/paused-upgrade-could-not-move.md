# A paused node could not move by an upgrade

Case: `tool-paused-node-cannot-move-to-a-cluster-with-another-user`. Found by a model testing the operator's tools.

**How it showed.** `RELOAD` asked for `UPGRADE`, and that for `PAUSE`.

**Cause.** A new process learnt of the pause only after it had to reach the database.

**Fix.** It learns of it first. If the node is resumed before the handover, such an upgrade fails.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
