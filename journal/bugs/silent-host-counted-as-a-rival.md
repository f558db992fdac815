# A node did not move to a host that had been switched off

Case: `hang-node-does-not-move-to-a-host-that-was-switched-off`. Found by a model testing moves.

**How it showed.** It refused the new cluster for good.

**Cause.** A host that was silent in the pause counted as writable. An earlier fix had caused it.

**Fix.** Not if it has started since the primary was last seen.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
