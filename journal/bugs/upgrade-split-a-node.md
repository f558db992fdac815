# An upgrade split a node between two primaries

Case: `loss-upgrade-splits-a-node-between-two-primaries`. Found by a model testing the operator's tools.

**How it showed.** With a promoted copy in the list, the new process took that, and the older one stayed with the working primary.

**Cause.** A new process searched as a new node does.

**Fix.** The predecessor's working primary settles its first search.

**Cost.** None that was noticed.

**Test.** `TestEveryProcessWritesWhereNewClientsDo` in test/operation.
