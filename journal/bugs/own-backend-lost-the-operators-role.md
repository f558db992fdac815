# The node's own backend lost a role that the operator had chosen

Case: `wrong-auth-query-of-the-release-locks-everybody-out`. Found by a model testing the fixes of the node's own SQL.

**How it showed.** The URL's user had `NOINHERIT` and a default role with the right to the look-up, as rotated accounts do. Every login failed.

**Cause.** [The fix for a database's default role](own-backend-took-the-databases-defaults.md) dropped any role.

**Fix.** A role stays if it comes from the URL or from its user's own defaults, and has rights that the user lacks.

**Tests.** The case.
