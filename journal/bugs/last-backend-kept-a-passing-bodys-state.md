# A login's last backend kept what a passing body had left

**How it showed.** A function was replaced, called and replaced again within its caller's transaction. The passing body opened a `dblink`
connection, and the login's next client had it.

**Cause.** A backend is closed when a definition that it used has changed, since it may have run a version that the node never read. The last backend of a
login whose password had expired was spared, because that seemed too unlikely to end its clients for. A reset cannot clear what the server cannot list.

**Fix.** The exception is deleted. That alone broke `wrong-migration-ends-clients-after-password-change`. So on such a backend, the definitions behind a transaction's first statement
are verified before it runs, where a change costs nothing. Each of its transactions then pays for a look-up.

**Cost.** DDL made elsewhere that a later statement meets can now cost such a login its last backend. Its clients are then ended with 28P01 before anything runs, unless one has logged in with a valid password.

**Test.** `leak-last-backend-keeps-what-a-passing-body-left`. Its first form terminated the login's other backends, and passed without the fix. It now pins them.
