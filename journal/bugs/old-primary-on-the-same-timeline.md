# A node returned to an old primary on the same timeline

Case: `loss-node-returns-to-an-old-primary-on-the-same-timeline`. Found by a model testing the operator's tools.

**How it showed.** After a failover with no promotion, a restart of the new primary sent the node back.

**Cause.** Only a lower timeline was refused.

**Fix.** Another host on the same timeline is refused if the node has left it, if it ran beside the primary, or if it lacks commits. See
[successors](../successors.md).

**Cost.** A return by a mirrored disk needs a `PAUSE`. A copy that lacks commits is taken only once the primary is off the list.

**Test.** `TestNoRowGoesAstrayAndNoClientOutlivesItsRows` in test/access.
