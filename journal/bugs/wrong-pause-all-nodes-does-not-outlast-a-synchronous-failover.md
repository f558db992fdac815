# The order did not outlast a failover

Case: `wrong-pause-all-nodes-does-not-outlast-a-synchronous-failover`. Found by a model testing the operator's tools.

**How it showed.** The standby was away when it was written, so a node that started after the promotion was open.

**Cause.** The order is committed locally, and nobody wrote it again.

**Fix.** A process that finds an older order than its own in the same cluster writes its own again, within the dial that finds that primary. See [orders that reach every node](../orders.md).

**Test.** The case.
