# An insert committed behind a refused BEGIN

Case: `loss-insert-behind-refused-begin-commits`. Found by a model testing clients and broken links.

**How it showed.** On a full pool `BEGIN` got 53300. The insert that the driver had sent along with it committed, although the application rolled
back.

**Cause.** A server never refuses a `BEGIN`, so some drivers do not wait for its answer. The node refused it and called the session idle.

**Fix.** A plain `BEGIN` is answered at once and travels with the next statement. If that gets no backend, the transaction has failed until the client
ends it. [statement-behind-a-refusal](statement-behind-a-refusal.md) has the other spellings.

**Cost.** 53300 comes on the first statement, and needs a `ROLLBACK`.

**Test.** `TestInsertBehindABeginOnAFullPoolDoesNotCommit`, `TestTransactionWithoutABackendStaysFailed` and `TestRefusedBeginCommitsNothing` in
test/sessions.
