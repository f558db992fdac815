# A node went back to the cluster from before a major upgrade

Cases: `loss-node-returns-to-the-cluster-from-before-a-major-upgrade` and `hang-node-stays-with-fenced-primary-after-major-upgrade`. Found by a model
testing the operator's tools.

**How it showed.** After a move to a new cluster, the old one was started again. At the new one's next restart the node went back, and acknowledged rows there.

**Cause.** [Timelines](node-returned-to-an-old-primary.md) order only the primaries of one cluster, and the node remembered only the last cluster.

**Fix.** It remembers each cluster that it has left, and refuses it.

**Cost.** Undoing an upgrade takes a restart of the nodes, also with one host. So does a move to a cluster that was listed by mistake.

**Test.** `TestNodeReturnsToNoClusterThatItHasLeft` in test/access.

## Why refused logins move no node to another cluster

In the second case the old server is fenced by its `pg_hba.conf`, and the node stays with it, unready. That is kept, and the manual now says so.
A mistake in that file or a changed password gives the same refusal as a fence. A promoted standby proves by its timeline that someone chose it, but
another cluster proves nothing: a subscriber that is still being filled is writable too. A move to it would store rows that the real primary never gets.

These signs were considered, and none is proof:

| Sign | Why not |
|---|---|
| The other cluster is younger, or of a later version | So is the subscriber, for weeks before the move |
| It became writable after the refusals began | So does one that reboots meanwhile |
| The refusals have lasted long | So do those of an expired password |

Stopping the old server, or making it read-only, moves the node. `TestNodeLeavesAFencedPrimaryOnlyForItsSuccessor` checks that a refusal does not.
