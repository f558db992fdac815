# A pooler was accepted as the upstream

Case: `loss-upstream-is-a-transaction-pooler`. Found by a model in an earlier test of 0.1.0.

**How it showed.** With `--upstream` at a transaction pooler, `check` passed, and rows landed in another tenant's schema.

**Cause.** The node remembers the settings that it has given a connection, and never asked whether that is one session of the server.

**Fix.** Each new backend's process ID from its login must equal `pg_backend_pid()`. Otherwise `check` fails, and a node stays unready and says why.

**Cost.** A pooler in session mode that makes up process IDs is refused too.

**Test.** `TestPoolerIsRefusedAsTheUpstream` in test/access.
