# A cancelled COMMIT left its transaction open

Case: `wrong-cancelled-commit-leaves-psycopg2-stuck`. Found by a model testing drivers.

**How it showed.** psycopg2 took the transaction for ended, so `rollback()` sent nothing, and all later statements got 25P02.

**Cause.** The cancel hit the statement that [raises the commit's level](../durable-commits.md), and the server skipped the `COMMIT` behind it.

**Fix.** When a message of the proxy's own fails just ahead of a `COMMIT`, the proxy rolls back before it answers.

**Cost.** One round trip, and only for a `COMMIT` that has failed.

**Test.** `TestCommitThatFailsEndsItsTransaction` in test/sessions.
