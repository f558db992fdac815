# Idle nodes made a node refuse tenants

Case: `error-idle-nodes-make-a-node-refuse-tenants-on-an-idle-server`. Found by a model testing at the limits.

**How it showed.** The node served four tenants a second, and after 30 s the rest got 53300.

**Cause.** A backend's [turn](../turns.md) lasted 20 ms for each node, however many pools waited.

**Fix.** A turn is cut so that all waiting queues get theirs within a third of `backend-wait`. The 150 were served in 10.4 s. With a few queues the turns stay as they are, since shorter ones have collapsed a fleet's server.

**Test.** The case, which is timed, and `TestModelAllLoginsGetATurnHoweverManyNodesThereAre`.
