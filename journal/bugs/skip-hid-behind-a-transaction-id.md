# A skip hid behind a transaction ID

Case: `loss-crash-after-unseen-skip-in-a-table-that-records-its-transaction`. Found by a model testing the fixes for sessions.

**How it showed.** Code that the hint cannot read skipped a row in a table with `DEFAULT pg_current_xact_id()`. The call succeeded, and a crash lost the row that it had met.

**Cause.** The raise took an ID for a write. But a commit that has an ID and has logged nothing does not wait.

**Fix.** If unreadable code has run and a logged table is locked for writing, the transaction may have [skipped a row](skip-went-unseen.md) whatever its ID says.

**Cost.** Such a write takes one more question, and a barrier if there is a synchronous standby or the log is not flushed to its end. That also holds once for a transaction that names a table which the node has not looked up.

**Test.** `TestSkipIsDurableInATransactionThatOnlyHasAnID` in test/sessions, which failed without the fix.

A model testing the fix counted a second synchronous commit for each transaction that writes by dynamic SQL on a server with a synchronous standby.
