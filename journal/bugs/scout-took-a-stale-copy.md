# A node left a working primary for a restored copy

Case: `loss-node-leaves-a-working-primary-for-a-stale-restored-copy`. Found by a model testing the choice of the primary.

**How it showed.** A listed host that had been down came up from an old backup, on a new timeline, and got the rows.

**Cause.** Any higher timeline at a host that had not answered won. An earlier fix had caused it.

**Fix.** It must have been running when the node chose, or have started on that timeline.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.

The search for a missed successor was [later removed](scout-followed-a-drill.md).
