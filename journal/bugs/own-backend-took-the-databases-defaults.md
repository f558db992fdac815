# The node's own backend took its database's path and role

Cases: `leak-check-runs-any-database-owners-operator-as-superuser`, `leak-node-runs-an-ordinary-roles-operator-as-its-own-role`, `leak-default-role-of-the-urls-database-turns-passwords-off`. Found by a model testing logins.

**How it showed.** A role made an operator `=` for `oid` and `regrole`, and the census ran it as a superuser. `check` did the like in every database. After `ALTER DATABASE .. SET role`, the node could not read `pg_authid`, and let a loopback client in without a password.

**Cause.** `equip` left an `Own` backend the defaults of its database, which the owner chooses. The queries qualified functions, but not operators or types.

**Fix.** `ownSettings` replaces the path, the role, the isolation level, the timeouts, the encoding and the settings by which SQL is read and printed.

**Cost.** An `auth-query` must name the schema of a table that is not built in, and its function needs a `search_path` of its own if it has such bare names.

**Tests.** `TestOwnSQLUsesNoNamesake` and `TestNoDefaultChangesTheNodesOwnQueries`, which changes every boolean and enumerated setting that an owner may.
