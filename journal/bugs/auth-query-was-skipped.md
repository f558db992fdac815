# A role that auth-query leaves out got in

Case: `leak-superuser-gets-past-sample-auth-query`. Found by a model testing logins, rights and limits.

**How it showed.** With the manual's query, which leaves superusers out, one logged in where the database's method was `password`, `ldap` or `trust`.

**Cause.** The query ran only where its answer was needed for a challenge.

**Fix.** It runs for every login, and an empty answer refuses the role as a wrong password does. Its password is never sent to the database.

**Cost.** A role with no stored password needs the answer `none`. The old sample gives NULL both for such a role and for one that it leaves out,
so NULL could not keep its meaning.

**Test.** `TestAuthQueryKeepsARoleOutUnderEveryMethod` in test/access.
