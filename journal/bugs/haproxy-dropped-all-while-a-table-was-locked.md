# One locked table made HAProxy drop every new connection

Case: `wrong-haproxy-drops-cancels-and-logins-while-a-table-is-locked`. Found by a model testing drivers.

**How it showed.** Behind the example, 7 s into a migration's lock, logins to any database got a reset. A cancel request was dropped, and its `UPDATE` committed later.

**Cause.** `/readyz` [fails while no statement gets a backend](ready-without-a-backend.md). A lock does that to all nodes at once, and the example had no other route.

**Fix.** While no node is ready, the example routes to those that answer `/healthz`. `/readyz` is unchanged, so a node that is stuck alone still leaves the balancer.

**Cost.** Each node is listed and checked twice. While none is ready, a client may reach one that has no primary, and gets 57P03.

**Test.** `TestLockThatStallsAllNodesDropsNoCancelOrLogin` in test/packaging.
