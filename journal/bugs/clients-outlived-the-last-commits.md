# Clients outlived a failover that lost the last commits

Case: `wrong-clients-stay-after-a-failover-that-loses-the-last-commits`. Found by a model testing the operator's tools.

**How it showed.** A client stayed, its row's ID went to another, and it changed that one's row.

**Cause.** The node knew of commits only up to its last health check.

**Fix.** Each reply notes the number of the latest check. A failover ends the clients that were answered since the last check whose log the new primary has. See
[successors](../successors.md).

**Cost.** A failover outside a pause ends the busy clients, unless the only standby was synchronous. Two atomic loads and a store for each reply, which was not
measured.

**Test.** `TestNoRowGoesAstrayAndNoClientOutlivesItsRows` in test/access.
