# A restart in a pause moved a node to another cluster

Case: `loss-restart-in-a-pause-moves-the-node-to-another-cluster`. Found by a model following leads.

**How it showed.** With a writable host of another cluster in the list, rows went there for good.

**Cause.** Any pause allowed a move.

**Fix.** A paused node notes which hosts take writes beside its primary, and does not move to those. See [successors](../successors.md).

**Cost.** A login at each other host, at `PAUSE` and every 2 s of it. A dead host adds 1 s to `PAUSE`.

**Test.** `TestNoRowGoesAstrayAndNoClientOutlivesItsRows` in test/access.
