# Standby upstream stays down after a move by the manual

Case: hang-standby-upstream-stays-down-after-a-move-by-the-manual

Found by a model testing the operator's tools.

**How it showed.** After a move to another cluster by the four steps of failover.md, a standby upstream refuses all readers for good.

**Cause.** Only its own pause let a standby upstream change clusters, and an order for all nodes does not pause it.

**Fix.** It follows a primary's upstream of the same node from its cluster to the next. While that one is paused, a reload may also drop the standby in use.

**Test.** The case.
