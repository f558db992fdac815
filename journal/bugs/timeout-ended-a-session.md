# A timeout, or a refused savepoint or EXECUTE, ended the session

Case: `wrong-refused-savepoint-ends-its-session`. Found by a model that checked the manual's stated limits.

**How it showed.** A `SET`, or an unproved query with another behind it, waited for a backend for longer than its `statement_timeout`, and got FATAL. So did any refused `EXECUTE`, and psycopg's `SAVEPOINT` even after a cancel.

**Cause.** [Any refusal](../refusals.md) of what a client may take for done ended the session, whatever had caused it.

**Fix.** Such a request waits on past its timeout, for up to `backend-wait`. Savepoints ahead of a transaction's first statement are deferred with its `BEGIN`, and are released or rolled back to without a backend.
An `EXECUTE` is judged by its statement.

**Not chosen.** An ERROR at the timeout: node-postgres sends its next query whatever the answer to a pool's `SET`, and that would run in the wrong schema.

**Cost.** Those requests can outlast their `statement_timeout`.

**Test.** `TestTimeoutEndsNoSession` and `TestDeferredSavepointsActAsTheServers` in test/sessions.

**Still open.** `wrong-refused-setting-ends-its-session`: after `backend-wait`, or a cancel with more behind it. Only a server can tell whether a `SET` is valid. A pinned client's savepoint is not deferred in a pause.
