# `role-map` stopped the common role where memberships were withheld

Case: `hang-role-map-stops-the-common-role-where-memberships-are-hidden`. Found by a model testing rights and shared backends.

**How it showed.** While one mapped client was connected, no statement of the common role got a backend.

**Cause.** The hash of `pg_auth_members` was denied, and that counted as an outage.

**Fix.** Without the hash each look tests every role. If the roles are withheld too, the mapped clients are ended, and get their own roles' backends when they connect again.

**Test.** The case.
