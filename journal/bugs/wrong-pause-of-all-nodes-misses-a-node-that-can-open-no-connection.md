# The order missed a node that could open no connection

Case: `wrong-pause-of-all-nodes-misses-a-node-that-can-open-no-connection`. Found by a model testing a balancer in front of the server.

**How it showed.** `PAUSE ALL NODES` succeeded, and that node went on committing on its open backends.

**Cause.** In an outage a node has no stand-in, and went on without reading the order.

**Fix.** Without a backend of its own, it [begins no transaction](../orders.md#a-node-that-can-get-no-backend).

**Test.** The case.
