# A restore of the node's own role turned password checks off

Case: `leak-restore-of-the-nodes-role-lets-clients-in-without-a-password`. Found by a model testing the operator's tools.

**How it showed.** After `pg_dumpall --clean` was restored, a loopback client was any role without a password, where the server trusted the node.

**Cause.** The node's own backend went on as the dropped role. Its answer that it may not read `pg_authid` was taken for the new role's.

**Fix.** That question now fails for a dropped role, which refuses the login. The health check closes such backends once a role of that name can log in. Closing them sooner would start an outage, which would hold up a restore through the node.

**Cost.** One more query in each check. Logins get 57P03 for up to half a second after the role is back.

**Test.** The case, in test/known/fixed.
