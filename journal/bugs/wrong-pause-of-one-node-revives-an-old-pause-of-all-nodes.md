# One node's `PAUSE` revived an old order

Case: `wrong-pause-of-one-node-revives-an-old-pause-of-all-nodes`. Found by a model testing the fixes for pauses.

**How it showed.** A plain `PAUSE` wrote a `PAUSE ALL NODES` that a failover had lost, and that the operator had ended by hand.

**Cause.** [Carrying the order](../orders.md#a-successor-that-lacks-the-order) caused it: any pause counted as the order's.

**Fix.** Only the pause that the order began does.

**Test.** The case.
