# A session ended with a backend that held nothing of it

Cases: `wrong-failed-transaction-status-after-bad-row`, `wrong-unsent-statement-ends-session`. Found by a model in an earlier test of 0.1.0, and one
testing clients and broken links.

**How it showed.** A backend died just after a bad row's error, and the autocommit client got status E and a closed socket. Another was lost before a
statement that takes an advisory lock was sent, and the client got 08006.

**Cause.** A loss ended the session even where the outcome was known. A pin that had been taken ahead of its statement counted as state.

**Fix.** The session goes on if its request was unsent, or was a lone statement that has failed, and the backend holds nothing of it. An unsent
request gets 08001.

**Cost.** None.

**Test.** `TestBackendLostAfterAnInsertsErrorCostsNothing` and `TestSessionOutlivesABackendLostBeforeItsLockIsAskedFor` in test/sessions.
