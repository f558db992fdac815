# With PgBouncer's query, an expired password needed none

Case: `leak-expired-password-needs-none-with-pgbouncers-query`. Found by a model that tested [an earlier fix](loopback-needed-no-password.md).

**How it showed.** Where the database trusts the node, `VALID UNTIL` in the past opened a role to any loopback client.

**Cause.** That query gives NULL both for no password and for an expired one, and the node took it for the first.

**Fix.** After such a NULL the node reads `rolvaliduntil` in `pg_roles`. If it cannot, the role counts as having a password.

**Cost.** A second query for those roles.

**Test.** `TestLoopbackClientProvesThePasswordOfARoleThatHasOne` in test/access.
