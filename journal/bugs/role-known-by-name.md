# A role was known by its name alone

Cases: `leak-client-of-dropped-role-gains-new-roles-rights`, `leak-client-of-dropped-role-deletes-while-it-is-disconnected`,
`leak-login-under-reused-name-runs-as-renamed-role`, `wrong-recreated-role-logs-in-as-the-dropped-one`. Found by a model testing logins, rights and
limits, and the last in an earlier test of 0.1.0.

**How it showed.** After a role was dropped or renamed and its name given to another, old clients ran with the new role's rights, and new clients with
the old one's.

**Cause.** Backends and cached logins were keyed by the name. Only a newly opened backend showed the change, and a request that was already queued
still ran.

**Fix.** Each login reads [a stamp](../login-defaults.md#fresh-logins) with the role's OID. A client's requests take only backends with the OID that
it logged in as, and it is disconnected once another shows.

**Cost.** One cheap query for each login. A renamed role's clients keep the backends that they have, but can get no more.

**Test.** `TestRoleThatIsCreatedAgainIsAnotherAtOnce`, `TestLoginUnderARenamedRolesNameIsTheNewRole` and
`TestStatementOfADroppedRolesClientDoesNotRunAsItsHeir` in test/access.
