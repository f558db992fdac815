# A client's role led a node back to an old primary

Case: `loss-hardened-node-returns-to-old-primary`. Found by a model testing the operator's tools.

**How it showed.** With `pg_control_system()` revoked from `PUBLIC`, a node returned to an old primary during an outage, and acknowledged rows there.

**Cause.** Whichever login met a server first read its timeline, and a denial was taken to mean that the server does not tell.

**Fix.** Only the proxy's own login may accept a server without a timeline. A client's dial fails, which has the health check dial.

**Cost.** None that was noticed.

**Test.** `TestRoleThatMayNotReadTheTimelineLeadsNoNodeBackToAnOldPrimary` in test/access.
