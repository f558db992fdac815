# A node left a working primary for a standby that was promoted in a drill

Case: `loss-node-leaves-a-working-primary-for-a-standby-promoted-in-a-drill`. Found by a model testing the operator's tools.

**How it showed.** Confirmed rows vanished, and IDs repeated.

**Cause.** A host that had not answered counted as promoted earlier if it had merely been running earlier, or had been restarted since. An earlier fix had caused it.

**Fix.** Its latest checkpoint must be on its own timeline and from before the node chose, and it must lack no commit that the node has seen.

**Cost.** A new node that has taken an old primary stays there if it has seen commits, or the true one has had a checkpoint since. A restarted node [does not take it](../primary-on-disk.md).

**Test.** The case, in test/known/fixed.

**The fix went too far at first.** A true primary that returned from a crash has a new checkpoint, and was never taken: `loss-node-stays-on-an-old-primary-if-the-true-one-returns-from-a-crash`, found by a model testing restarts.
The checkpoint that ends a recovery on an unchanged timeline now counts too. So a promoted copy is taken if it has crashed out of the node's sight, and has got further than the primary.
