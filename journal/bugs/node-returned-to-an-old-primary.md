# A node went back to an old primary

Case: `loss-node-returns-to-old-primary`. Found by a model in an earlier test of 0.1.0.

**How it showed.** After a failover, a short outage of the new primary sent the node to the restarted old one, where it acknowledged rows.

**Cause.** Any writable host would do.

**Fix.** The node remembers the cluster and the highest timeline that it has seen, and refuses a lower one. Among several writable hosts it takes the
highest. [client-role-skipped-the-timeline](client-role-skipped-the-timeline.md) closed a gap in that.

**Cost.** Going back on purpose takes a restart of the node. One that starts while only the old primary answers uses it, as a direct client would.

**Test.** `TestOldPrimaryThatReturnsGetsNoRows` in test/access.
