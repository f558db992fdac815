# Replication connections kept a node from being upgraded

Case: `tool-upgrade-is-refused-beside-replication-connections`. Found by a model testing the operator's tools.

**How it showed.** With 11 of 16 places free, `UPGRADE` found no room.

**Cause.** A process claimed four places for each.

**Fix.** It claims one, and the quarter is of the node's limit.

**Cost.** None that was noticed.

**Test.** The case, in test/known/fixed.
