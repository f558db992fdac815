# The order missed a node that could get no backend

Case: `wrong-pause-of-all-nodes-misses-a-refused-node-whose-clients-fill-their-limit`. Found by a model testing the fixes for pauses.

**How it showed.** `PAUSE ALL NODES` succeeded, and a pinned client went on committing.

**Cause.** A node that could not read the order went on as if there were none.

**Fix.** It [begins no transaction](../orders.md#a-node-that-can-get-no-backend) until it can.

**Test.** The case, and `TestStateAfterEvents`.
