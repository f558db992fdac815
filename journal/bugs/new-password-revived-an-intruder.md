# A login with the new password revived an intruder

Case: `leak-login-with-new-password-revives-intruder`. Found by a model in an earlier test of 0.1.0.

**How it showed.** A leaked password was changed and the role's backends were terminated. After one login with the new password, the intruder's
connection worked again. Where the database trusts the proxy, it never stopped working.

**Cause.** The newest secret of a role served all of its clients, in every database.

**Fix.** Each client is known by the secret that it proved. It may use backends that a newer secret opens until the server ends its
login's backends ([how that is told](one-ended-backend-reset-a-role.md)); then it is disconnected. So is one whose login had no backend when the newer secret came. If the database asks for no
password, such a loss has the node look the stored one up again. A secret no longer passes between databases, or from the proxy's own login.

**Cost.** After a restart of the server or the termination of a role's backends, clients with an older password or token must connect again, as direct ones must.

**Test.** `TestOldPasswordLastsUntilTheRolesBackendsAreEnded`, `TestChangedPasswordEndsItsClientsThoughTheDatabaseTrustsTheProxy` and `TestRotatedPassword` in test/access.

**Options that were judged on paper.** Backends of their own for each secret would be stricter. But clients with short-lived tokens would then never
share a batch, and an ordinary rotation would end every client that lost its last backend. Waiting until *all* of a login's backends have
gone misses a busy role, for which the node opens new ones while the old are still being terminated.

A purge that finds no backend of the login has [its own fix](purge-found-no-backend.md).
