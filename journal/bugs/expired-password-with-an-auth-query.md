# An expired password worked with an auth-query

Case: `leak-expired-password-works-with-pgbouncers-older-query`. Found by a model trying public reports.

**How it showed.** With a server that trusts the node and PgBouncer's older query, a password that had expired in 2001 logged in.

**Cause.** The node tested `VALID UNTIL` only if the query gave NULL.

**Fix.** The stamp says whether the password has expired, and then no stored one counts.

**Test.** The case.

**Limit.** If the node may not read `pg_roles`, the query is all that it can learn of a role, so that must test the date.
