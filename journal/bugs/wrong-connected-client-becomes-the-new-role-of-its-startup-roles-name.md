# A connected client became the new role of its startup role's name

Case: `wrong-connected-client-becomes-the-new-role-of-its-startup-roles-name`. Found by a model testing rights and shared backends.

**How it showed.** After a swap of names it read the other group's rows.

**Cause.** A role from the login was kept only by its name.

**Fix.** It is kept by its OID. Once no backend can start in that role by the old name, the client's backends log in with the new one.

**Test.** The case, and `TestClientsKeepTheirRolesThroughDrawnRenames`.
