# Roles shared a listening backend

Cases: `leak-locked-out-role-keeps-getting-notifications`, `leak-terminating-one-role-ends-other-roles-listeners` and
`wrong-other-roles-listeners-use-up-connection-limit`. Found by a model testing logins, rights and limits.

**How it showed.** A role that was locked out and terminated went on hearing notifications. A role that ended its own sessions
disconnected other roles' listeners. A role with no client left kept a place of its `CONNECTION LIMIT` taken.

**Cause.** One backend served a whole database, logged in as whoever listened first. `LISTEN` needs no right, but the server
ends and counts sessions by their role.

**Fix.** A backend serves one role of one database, known by name and by OID.

**Cost.** One backend for each role that listens, where there was one for each encoding. They count against the cap on pins.

**Tests.** `TestEndingARolesSessionsEndsExactlyItsListeners`, `TestRoleWithoutListenersKeepsNoBackendForOthers` and
`TestRoleThatTakesOverANameListensOnItsOwnBackend` in test/access.
