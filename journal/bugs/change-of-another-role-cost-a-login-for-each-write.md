# An open change of another role cost a login for each write

Case: `hang-open-change-of-another-role-costs-a-login-for-each-write`. Found by a model testing the fixes of logins.

**How it showed.** While a migration's `CREATE ROLE` was uncommitted, a role whose backends had been terminated ran 20 to 150 times slower.

**Cause.** The fix of [purge-in-one-transaction](purge-in-one-transaction.md) took any lock on `pg_authid` for a change of this role, for as long as it lasted.

**Fix.** The role's own row must have an `xmax`. A node that may not read that guards for 10 s, and then looks twice a second.

**Test.** The case.
