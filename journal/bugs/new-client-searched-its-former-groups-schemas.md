# A new client searched the schemas of its role's former groups

Case: `loss-new-client-searches-the-schemas-of-its-former-groups`. Found by a model that was trying to break shared plans. 66b5a6c3 has it too.

**How it showed.** After a `GRANT` or `REVOKE` of a group, a client that had just connected read and wrote a table of the same name in another schema. Only on PostgreSQL 15 and 16.

**Cause.** A backend works out which schemas of its path its role may use, and keeps that. Those versions do so again when a schema changes, but not when a membership does.
A direct session from before the change is as stale, and a new one never is.

**Fix.** A login already reads its role's groups. If they have changed, each of the role's backends sets its path again ahead of its next lease.

**What failed.** Closing them instead. A connected client that had logged in with `role=finance` and then lost that group needs its old backend, which `TestRevokedRightEndsAStartupOptionForNewLogins` showed.

**Rejected on paper.** Setting the path again at each lease costs a statement for ever, on three paths. Doing so with each mark leaves a window.

A node whose role may not read `pg_auth_members` sees no change, so it renews the paths after each login.
