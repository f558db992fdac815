# A role logged in for five seconds after NOLOGIN

Case: `leak-locked-out-role-logs-in-and-writes`. Found by a model checking stated limits.

**How it showed.** A second after `NOLOGIN`, a new client got in and wrote. So did one with a changed or expired password, or a revoked startup option.

**Cause.** A trial login was remembered for `login-cache`, under a stamp that lacked the role's attributes and password.

**Fix.** The stamp has them. What no stamp can show is tried anew for each login: a password that was sent as text, an `auth-query`, and an option that needs a right. See [remembered-logins](../remembered-logins.md).

**Cost.** Such a login opens a backend, or runs the query, where one in five seconds did.

**Test.** `TestRandomChangesOfARoleReachItsNextLogin` in test/access, and the case.
