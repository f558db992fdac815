# A node that cannot tell clusters apart took an empty one

Case: loss-node-that-cannot-tell-clusters-apart-takes-an-empty-one

Found by a model reading the known issues.

**How it showed.** Without the right to `pg_control_system()`, a node confirmed rows on a new cluster at its primary's address.

**Cause.** A cluster that was not known counted as the node's own, even if it lacked the commits that the node had seen.

**Fix.** Such a server needs a pause or `USE`, as another cluster does. A stranger with more transactions still passes; see [what-no-node-can-know](../what-no-node-can-know.md).

**Test.** The case.
