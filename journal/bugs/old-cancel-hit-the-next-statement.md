# An old cancel failed the next statement

Case: `wrong-stale-cancel-hits-next-statement`. Found by a model testing settings, notifications and cancels.

**How it showed.** A cancel came while its client idled in a transaction. A later statement got 57014, and the transaction was lost.

**Cause.** The session forgot a cancel only between transactions, and acted on it whenever a statement had a name to look up.

**Fix.** It forgets one at the start of each request.

**Cost.** None.

**Test.** `TestCancelInAnIdleTransactionSparesItsNextStatement` in test/sessions.
