# A new login ran as a role that it had left

Case: `leak-new-login-runs-as-a-role-it-has-left-where-memberships-are-hidden`. Found by a model testing rights and shared backends.

**How it showed.** After two groups had swapped names, a login with `-c role=team` was served by a backend in the old group.

**Cause.** Old backends were closed only if `pg_auth_members` showed the swap.

**Fix.** A client and a backend each note the OID of the role that they start in, which needs no catalog. A backend that has started in a namesake is closed, and a flush takes the role by its OID.

**Test.** The case, and `TestClientsKeepTheirRolesThroughDrawnRenames`.
