# A stranger's row was merged into a node's in the census

Case: `wrong-any-role-cuts-the-nodes-budgets-by-its-application-name`. Found by a model testing logins.

**How it showed.** A role copied a node's `application_name` with a high claim, and the others' budgets fell from 42 to 3.

**Cause.** `others` merged rows by instance before it looked at their role.

**Fix.** Other roles' rows have keys of their own.

**Tests.** The case.
