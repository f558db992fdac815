# The order misses a transaction on a refused node's only backend

Case: `wrong-open-transaction-of-a-refused-node-commits-in-a-pause-of-all`. Found by a model reading its own fix.

**How it showed.** `PAUSE ALL NODES` succeeds, and the transaction then commits. The release has it too.

**Cause.** The node has no backend by which to hear the order, or to show itself.

**Open.** [Three ways out](../orders.md#a-node-that-can-get-no-backend) each stop valid work.
