# The right to signal a client went by its role's name and the caller's snapshot

**Found by:** a model testing drivers and sessions (`leak-new-role-of-an-old-name-terminates-a-superusers-client`, `leak-demoted-superuser-terminates-a-superusers-client-from-an-old-snapshot`, `wrong-cancel-by-a-backend-pid-fails-where-pg-roles-is-revoked`).

**How it showed:** A new role under a renamed superuser's name could end that superuser's client. So could a demoted superuser from a REPEATABLE READ transaction. Where `pg_roles` was revoked, nobody could.

**Cause:** The query that stands in for the call read `pg_roles`, by name. That was so in 0.3.0 for the login's ID. Our fix for `pg_backend_pid()` sent the real ID of a kept backend the same way.

**Fix:** The real ID of a living process goes to the server as it is. For other IDs the query asks `pg_has_role` about the role's OID, which reads the present catalog, as the server's own rule does. Only a superuser has the role 0.

**Test:** The cases, and `TestRightToSignalGoesByThePresentRoles`.
