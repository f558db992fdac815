# The order missed a refused node that had an idle backend

Case: `wrong-pause-of-all-nodes-misses-a-refused-node-that-has-an-idle-backend`. Found by a model testing `own-backend` under faults.

**How it showed.** `PAUSE ALL NODES` succeeded, and merged rows went on committing.

**Cause.** The stand-in tried only the login with the most backends, though all of those were pinned.

**Fix.** Pinned ones do not count, and a tie is drawn. Until it reads, the node [begins no transaction](../orders.md#a-node-that-can-get-no-backend).

**Test.** The case.
