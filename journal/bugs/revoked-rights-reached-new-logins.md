# New logins kept a role that had been revoked

Cases: `leak-revoked-membership-stays-in-default-role`, `leak-revoked-membership-still-logs-in-with-role-option`. Found by a model testing logins, rights and limits.

**How it showed.** Long after a membership was revoked, new logins still acted as the group, by their default role or by `-c role=..`.

**Cause.** The server checks those rights only when a backend starts, and new clients were given backends from before.

**Fix.** A default role counts among a login's defaults only while the login may take it, so a revocation changes the stamp and the defaults, and
new clients get new backends at once. Startup options that not everyone may set are tried on a new backend whenever their profile is read.

**Cost.** One more login on the server for each such set of options, twice in each `login-cache` while clients log in. A connected client
that has lost the right keeps the backends that it has, and its session ends when it needs a new one.

**Test.** `TestRevokedMembershipEndsADefaultRoleForNewLogins` and `TestRevokedRightEndsAStartupOptionForNewLogins` in test/access.

**What failed.** Setting the role again on the profile's backend checked nothing the second time, since that backend had it already.
