# A commit failed under a role that may not see locks

Case: `wrong-commit-fails-under-a-role-without-pg-lock-status`. Found by a model testing the fixes for sessions.

**How it showed.** Only login roles could call `pg_lock_status`. After `SET LOCAL ROLE`, each `COMMIT` failed with 42501.

**Cause.** [A fix](skip-went-unseen.md) put that function into every raise. The server checks the right even in a branch that does not run.

**Fix.** A backend reads at its login whether `PUBLIC` has the right. If not, its raises leave the locks alone, and assume that tables were locked for writing.

**Cost.** In such a database, a read that may skip a row takes a barrier. A backend that is older than the `REVOKE` still fails (`wrong-commit-fails-after-lock-status-is-revoked`), so the manual asks for a restart.

**Tried for that,** as statements on a direct connection. A guard by `has_function_privilege` fails with 42501 all the same, and so does one around `pg_locks`. Moving the query into `query_to_xml` works, since that is checked only
when it runs. But then a `REVOKE` of `query_to_xml` fails the statement in the same way, so the bug would only move. Assuming the worst under every `SET ROLE` was not built: reads of all such clients
could then wait for an absent standby, in databases where nothing is revoked.

**Test.** `TestCommitUnderARoleThatMayNotSeeLocks` in test/sessions, which failed without the fix.
