# An audit column cost a login for each insert

Case: `hang-audit-column-with-a-process-id-costs-a-login-for-each-insert`. Found by a model testing [the fix](backend-pid-named-anothers-work.md) that caused it. No release has it.

**How it showed.** With `DEFAULT pg_backend_pid()` and `RETURNING *`, and no spare pin, one client made 36 inserts in 4 s in place of 5,545.

**Cause.** Each reply with the ID counted as a question, and closed its backend.

**Fix.** A write's reply counts only if its client has learnt no ID yet. A worker that registers is still followed.

**Cost.** One login for each such client. The IDs of its later writes are not followed, like those that are only stored: `wrong-cancel-by-a-stored-backend-pid-hits-another-client`.

**Test.** The case.
