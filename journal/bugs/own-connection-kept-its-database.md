# The node's own connection kept its database from being dropped

Case: `tool-restore-of-pg-dumpall-cannot-drop-the-nodes-database`. Found by a model following leads.

**How it showed.** `pg_dumpall --clean` could not drop `postgres`. `psql` went on, and a table got its rows twice.

**Cause.** The health check keeps a backend in the URL's database.

**Fix.** The server locks a database and waits five seconds for its sessions. Each health check tries that lock, so every node sees a drop or a rename, whoever sent it. It then closes its own backends, and uses `postgres` or `template1` until the database is back. It keeps none there beyond a check, since `CREATE DATABASE` needs its template to itself.

**Tried.** Watching clients' statements for the drop was rejected, as it misses other nodes and direct restores. Only closing would not do: the restore's next login and barrier need the node's own queries.

**Cost.** One more query in each health check. A node that is stopped for those five seconds still makes the drop fail, as any idle session would.

**Tests.** The case, and `TestTheURLsDatabaseCanBeReplaced`.
