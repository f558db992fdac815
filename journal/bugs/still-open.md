# Open bugs that have no file of their own

Each has a test in test/known, and was found by a model that tested or wrote the neighbouring fix. No fix has been tried for any of them.

| Test | Cause |
|---|---|
| `wrong-enum-variable-ends-clients-after-password-change` | Caused by [a fix](function-kept-an-old-type.md), which stays since the old bug stored wrong values. The backend is closed even if its login can open no other |
| `leak-variable-conflict-decides-for-the-next-client` | A function stays compiled on its backend, under the setting of the client that first called it |
| `wrong-terminating-only-backend-ends-client-with-older-password` | With one backend, its end cannot be told from a purge of the role after a change of password |
| `wrong-upserts-of-one-key-share-an-xmin` | Two upserts of one key may be separate statements of one flush |
| `hang-duplicate-row-waits-for-a-parent-it-does-not-need` | A waiting row asks for its parent tables' locks before it runs |
