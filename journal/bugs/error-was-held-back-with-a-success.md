# An error was held back along with a success

Case: `hang-pipeline-error-after-a-success-is-held-back`. Found by a model running psycopg's tests.

**How it showed.** A pipeline had a success and then an error. Its client waited for that before it sent a Sync, and hung.

**Cause.** A success [waits for its Sync](success-before-its-sync.md), and so did all that came behind it.

**Fix.** An error sends all replies, as it does on the server.

**Cost.** None: the same replies leave earlier.

**Test.** `TestSuccessLeavesWithTheErrorBehindIt` in test/sessions.
