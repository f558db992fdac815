# The order failed behind a dump after an upgrade

Case: `error-pause-all-nodes-fails-behind-a-new-dump-after-a-clean-upgrade`. Found by a model testing the operator's tools.

**How it showed.** For a minute after any process had left, `PAUSE ALL NODES` gave 55000 behind any open transaction.

**Cause.** The suspects were drawn at the order, and an upgrade counted as a node's end.

**Fix.** They are [drawn when a node is missed](../orders.md#a-node-that-can-get-no-backend), and not if it still has a process.

**Test.** The case, and `TestDeparturesAreThoseOfWholeNodes`.
