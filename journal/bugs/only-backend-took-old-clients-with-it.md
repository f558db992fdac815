# The end of a role's only backend ended its other clients

Cases: `wrong-terminating-only-backend-ends-client-with-older-password`, `wrong-backend-with-a-replaced-type-ends-an-old-passwords-client`. Found by models testing logins.

**How it showed.** After a change of password, terminating one stuck query ended an idle client too. So did DDL that cost the backend.

**Cause.** With no backend left, the node could open none, and could not tell that from a purge.

**Fix.** A login with a password gets a second backend with its second client, while half the budget is free. Once the server refuses the login, statements take the younger one first. The older then shows that an end was no purge.

**Cost.** One idle backend for each such login.

**Test.** The cases, in test/known/fixed. [old-passwords](../old-passwords.md) has those that stay open.
