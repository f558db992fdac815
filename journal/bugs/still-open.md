# Open bugs that have no file of their own

Each has a test in test/known, and was found by a model that tested or wrote the neighbouring fix. No fix has been tried for any of them.

| Test | Cause |
|---|---|
| `hang-node-without-max-backends-starves-one-that-has-it` | A node that shows no claim counts as direct clients, for whom no place is given up. Set `max-backends` on all nodes or on none |
| `wrong-idle-backend-of-a-peer-refuses-console-login` | A node keeps the backend that checked a login for a few seconds, and gives it up only for its own clients. With a limit of 4, 5 or 6, none of eight logins was refused |
| `wrong-statement-commits-after-pause-when-the-link-is-down` | A node cannot tell a cut link from [a crashed primary](pause-waited-for-a-crashed-primary.md), for whose processes a pause does not wait |
| `hang-joining-node-stops-merged-inserts-behind-lock-waiters` | The budget shrinks below the leases that are out, which leaves no room for flushes. It is stretched for pins and listeners only. Stretched for all leases, it would never shrink on a busy node |
| `hang-joining-node-takes-the-place-for-commit-prepared` | The same, for the place that is kept for two-phase commit |
| `wrong-refused-savepoint-confuses-psycopg` | psycopg 3.1 counts a level before it sends the `SAVEPOINT`, and does not take that back if it fails, which on a server is rare. A fix would defer savepoints along with the `BEGIN` |
| `wrong-cancelled-begin-ends-a-lock-holder` | Statements behind a refused `BEGIN` must not run in autocommit, and only a session with no backend can be in a failed transaction that the server does not know of. So `endUnsent` ends a pinned one, as it does any session for a `SET` |
| `wrong-portal-of-begin-is-gone-after-its-sync` | The proxy answers the `BEGIN` itself and later sends only its text, so the server never has that portal |
| `wrong-login-trigger-commits-after-pause` | Not traced. The trigger likely fires in the look-up backend that checks the login, which a pause does not hold |
