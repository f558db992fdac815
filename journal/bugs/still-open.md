# Open bugs that have no file of their own

Each has a test in test/known, and was found by a model that tested or wrote the neighbouring fix. No fix has been tried for any of them.

| Test | Cause |
|---|---|
| `hang-node-without-max-backends-starves-one-that-has-it` | A node that shows no claim counts as direct clients, for whom no place is given up. Set `max-backends` on all nodes or on none |
| `wrong-idle-backend-of-a-peer-refuses-console-login` | A node keeps the backend that checked a login for a few seconds, and gives it up only for its own clients. With a limit of 4, 5 or 6, none of eight logins was refused |
