# A commit failed under a role that may not see locks

Case: `wrong-commit-fails-under-a-role-without-pg-lock-status`. Found by a model testing the fixes for sessions.

**How it showed.** Only login roles could call `pg_lock_status`. After `SET LOCAL ROLE`, each `COMMIT` failed with 42501.

**Cause.** [A fix](skip-went-unseen.md) put that function into every raise. The server checks the right even in a branch that does not run.

**Fix.** A backend reads at its login whether `PUBLIC` has the right. If not, its raises leave the locks alone, and assume that tables were locked for writing.

**Cost.** In such a database, a read that may skip a row takes a barrier. A backend that is older than the `REVOKE` still fails (`wrong-commit-fails-after-lock-status-is-revoked`), so the manual asks for a restart.

**Test.** `TestCommitUnderARoleThatMayNotSeeLocks` in test/sessions, which failed without the fix.
