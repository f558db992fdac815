# Open bugs that have no file of their own

Each has a test in test/known, and was found by a model that tested or wrote the neighbouring fix. No fix has been tried for any of them.

| Test | Cause |
|---|---|
| `crash-select-refused-in-an-outage-ends-pipelining-session` | The name cannot be looked up, so the refused `SELECT` may have been meant to leave a lock or a setting, on which the insert could rely |
| `wrong-refused-savepoint-confuses-psycopg` | psycopg 3.1 counts a level before it sends the `SAVEPOINT`, and does not take that back if it fails, which on a server is rare. A fix would defer savepoints along with the `BEGIN` |
| `wrong-cancelled-begin-ends-a-lock-holder` | Statements behind a refused `BEGIN` must not run in autocommit, and only a session with no backend can be in a failed transaction that the server does not know of. So `endUnsent` ends a pinned one, as it does any session for a `SET` |
| `wrong-portal-of-begin-is-gone-after-its-sync` | The proxy answers the `BEGIN` itself and later sends only its text, so the server never has that portal |
| `wrong-lastval-fails-in-an-execute-ahead-of-discard-sequences` | Caused by [a fix](lastval-outlived-its-end-in-a-query.md), which stays since the old bug gave an old ID. A statement is rewritten once, for its last `EXECUTE` in the query |
| `wrong-timeout-begins-again-when-a-row-passes-through` | A session sends a row that merging hands back under its client's own settings, whatever time has gone by |
