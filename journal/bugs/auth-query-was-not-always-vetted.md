# An `auth-query` was not always vetted

No case. Found by a model reading the fix of [namesake-replaced-the-auth-query](namesake-replaced-the-auth-query.md).

**How it showed.** With a catalog withheld from the node's role, a function in a client's schema decided who got in. A call with a computed argument could meet a namesake that was made just after the test.

**Cause.** Both gaps failed open.

**Fix.** Without `pg_proc`, `pg_class` or `pg_namespace` the look-up fails. Without `pg_database` the database's owner counts as an outsider. A call whose argument gets no cast needs a schema in which no outsider may create.

**Cost.** Such set-ups refuse logins until they are mended. The log says how.

**Tests.** `TestLookUpIsVettedOrRefusedWhereACatalogIsWithheld`, and a further row of `TestNoRoleReplacesTheLookUp`.
