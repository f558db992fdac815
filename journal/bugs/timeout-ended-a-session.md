# A timeout, or a refused savepoint or EXECUTE, ended the session

Case: `wrong-refused-savepoint-ends-its-session`. Found by a model that checked the manual's stated limits.

**How it showed.** psycopg's `executemany` waited for a backend for longer than its `statement_timeout`, and got FATAL. So did any refused `EXECUTE`, and psycopg's `SAVEPOINT` even after a cancel.

**Cause.** [Any refusal](../refusals.md) of what a client may take for done ended the session.

**Fix.** Savepoints ahead of a transaction's first statement are deferred with its `BEGIN`, and are released or rolled back to without a backend.
An `EXECUTE` is judged by its statement. A statement that psycopg has counted as prepared is kept after a timeout, as after a cancel.

A model testing that found the rest (`wrong-timeout-ahead-of-a-pipelined-savepoint-still-ends-the-session`): a savepoint behind the failure counted as missed, though a server refuses it too. It and its `ROLLBACK TO` now get the server's errors.

**Test.** `TestTimeoutOfAPreparedStatementEndsNoSession` and `TestDeferredSavepointsActAsTheServers` in test/sessions.

**Still open.** `wrong-refused-setting-ends-its-session`: a `SET`, or a lock or unproved query with more behind it.

| For those | Why not |
|---|---|
| Wait on past the timeout, for up to `backend-wait` | Built, and it kept the sessions. Undone, since a wait is promised to end at `statement_timeout` |
| An ERROR | node-postgres sends its next query whatever the answer to a pool's `SET`, and that would run in the wrong schema |
| Give a lone `SET` a kept place, as a lone Parse has | Built. Beside 48 transactions in a budget of 48, the first `SET` got through. A waiting transaction then had one place more, and the second did not. Undone |
| Answer the `SET`, and apply it later | Only a server can tell whether it is valid |

**Left to try.** The last, for a whitelist of commands that cannot fail. `SET ROLE` and a time zone would not be among them, and no write could merge until a backend had run it. It has not been built.
