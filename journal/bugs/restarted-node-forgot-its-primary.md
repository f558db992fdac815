# A restarted node forgot its primary

Case: `loss-restarted-node-takes-the-only-host-that-answers`. Found by a model fixing failovers.

**How it showed.** A node was restarted while only an old primary answered, and confirmed rows there. With both up on one timeline, it took the first on its list.

**Cause.** Only memory held which servers the node had left.

**Fix.** A file for each cluster lists them. See [primary-on-disk](../primary-on-disk.md).

**Cost.** A write and two syncs before a new primary serves. Going back on purpose takes more than a restart.

**Test.** The case, in test/known/fixed. `TestRestartLeadsToAnOldPrimaryOnlyOnPurpose` in test/access.
