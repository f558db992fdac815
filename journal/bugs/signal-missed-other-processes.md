# pg_cancel_backend failed across an upgrade

Case: `wrong-pg-cancel-backend-fails-across-an-upgrade` and `wrong-knex-cannot-cancel-its-statements-after-an-upgrade`. Found by a model testing the operator's
tools, and by one testing real clients.

**How it showed.** It gave 0A000 for a client of another process, and with `node-id` for any.

**Cause.** Only the caller's process was searched, and the others counted as nodes with the same number.

**Fix.** They are asked for the client's role and their names in the census, and pass the signal on. A process of an earlier version does not answer.

**Cost.** None that was noticed.

**Test.** Both cases, in test/known/fixed.
