# The wait for notifications counted against statement_timeout

Case: `wrong-listeners-set-times-out-and-ends-its-session`. Found by a model testing the changes to `LISTEN`.

**How it showed.** After a burst on another client's channel, a listener's `SET` got 57014, which ended its session.

**Cause.** A request waits for the shared backend to pass on all that has been committed, and did so under `statement_timeout`.
The server does not time that part.

**Fix.** Only a cancel ends that wait.

**Cost.** The request still waits out the burst, and a stalled shared backend holds up a listener whatever its timeout.

**Test.** `TestStatementTimeoutSparesTheWaitForNotifications` in test/sessions.

**It came back once, before any release.** A second wait, at the start of a listener's lease, took the context of the wait for a backend, and with it the
timeout. That test stalls only the first wait. `wrong-listener-is-timed-out-by-others-notifications` delays every answer of the shared backend.
