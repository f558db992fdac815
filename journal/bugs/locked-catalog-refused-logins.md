# A locked catalog refused logins

Case: `wrong-locked-catalog-refuses-logins`. Found by a model in an earlier test of 0.1.0.

**How it showed.** While `pg_depend` was locked, a login got 57P03 after ten seconds. A direct one got in at once.

**Cause.** A login tested its role's rights by selecting from the tables, which takes their locks.

**Fix.** It asks `has_any_column_privilege`, and opens a table only if that says no, to get the server's own error.
`query_to_xml` was tried for that first, but hardened databases revoke it.

**Cost.** None.

**Test.** `TestLoginDoesNotWaitForALockedCatalog` in test/access.
