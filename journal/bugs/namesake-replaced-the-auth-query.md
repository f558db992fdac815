# A namesake replaced the `auth-query`'s function

Case: `leak-namesake-of-the-sample-look-up-decides-who-gets-in`. Found by a model testing logins.

**How it showed.** With the manual's sample, a role that may create in `public` logged in as a superuser.

**Cause.** The sample takes a `name`, and `$1` had no type, so a namesake for `text` was the better fit. The schema's owner could also drop the function and make another.

**Fix.** Before each look-up, `safeQuery` reads what the query's names stand for. It casts `$1` to the type of the one function that is out of other roles' reach, and gives a bare name that function's schema. If there is none such, the login is refused. The sample has a schema of its own.

**Tried.** Testing only the function's owner would leave the schema's owner a race between the test and the call.

**Cost.** A query for each name, at each look-up. A function in `public` of a database that an application's role owns must move. Two gaps were [closed later](auth-query-was-not-always-vetted.md).

**Tests.** `TestNoRoleReplacesTheLookUp`.
