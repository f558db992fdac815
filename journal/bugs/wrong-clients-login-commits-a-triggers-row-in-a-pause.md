# A client's login committed a trigger's row in a pause

Case: `wrong-clients-login-commits-a-triggers-row-in-a-pause`. Found by a model testing the operator's tools.

**How it showed.** Its trial logins fired the login trigger of the URL's database.

**Cause.** All dials to that database were let through, for the console's sake.

**Fix.** Only the node's own are, and those of a role whose console login is being checked.

**Test.** The case.
