# Open bugs that have no file of their own

Each has a test in test/known, and was found by a model that tested or wrote the neighbouring fix. No fix has been tried for any of them.

| Test | Cause |
|---|---|
| `loss-crash-after-deferred-trigger-lowers-commit-level` | The trigger runs after the proxy has raised the level, and the hint cannot read SQL that comes from a table |
| `loss-crash-after-call-and-begin-in-one-pipeline` | The call's success leaves while the next transaction is open, before any barrier |
| `loss-crash-after-do-nothing-inside-another-statement` | These statements' tags do not show the skip, so no barrier follows |
| `wrong-enum-variable-ends-clients-after-password-change` | Caused by [a fix](function-kept-an-old-type.md), which stays since the old bug stored wrong values. The backend is closed even if its login can open no other |
| `loss-crash-after-replaced-procedure-lowers-commit-level` | By reading: the old hint does not say that the procedure lowers the level, and the level is high again when it is read |
| `leak-variable-conflict-decides-for-the-next-client` | A function stays compiled on its backend, under the setting of the client that first called it |
| `wrong-commit-and-begin-gets-08007-without-a-second-backend` | With a transaction open again, the first commit is made durable on a second backend, and a role at its limit has none |
| `wrong-terminating-only-backend-ends-client-with-older-password` | With one backend, its end cannot be told from a purge of the role after a change of password |
| `wrong-upserts-of-one-key-share-an-xmin` | Two upserts of one key may be separate statements of one flush |
| `hang-duplicate-row-waits-for-a-parent-it-does-not-need` | A waiting row asks for its parent tables' locks before it runs |
