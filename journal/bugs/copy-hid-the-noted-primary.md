# A copy of the cluster hid the noted primary

Case: `loss-staging-copy-makes-a-restarted-node-take-an-old-primary`. Found by a model testing restarts.

**How it showed.** A restarted node confirmed a row on an old primary, if another upstream led to a base backup's copy.

**Cause.** Copies share a [list](../primary-on-disk.md), and only its last entry counted.

**Fix.** An upstream reads only the entries of its own hosts.

**Cost.** None.

**Test.** The case, in test/known/fixed.
