# A role that had left its group still connected

Case: `leak-role-that-left-its-group-still-connects`. Found by a model testing logins.

**How it showed.** `CONNECT` came from a group. After `REVOKE` of the membership, new logins went on for five seconds.

**Cause.** The stamp saw that right only by the version of the database's row.

**Fix.** The stamp has every role above the login's, and whether its rights are inherited. That covers a `+group` line in `pg_hba.conf` too.

**Test.** `TestRandomChangesOfARoleReachItsNextLogin` in test/access, and the case.
