# An upsert behind a lock ignored transaction_timeout

Case: hang-upsert-behind-a-lock-ignores-transaction-timeout

Found by a model testing the core's blocked rows.

**How it showed.** A guarded upsert waited for a lock beyond its client's transaction_timeout, and was then stored.

**Cause.** It waited in a patient flush, which has only the client's other two timeouts.

**Fix.** That timeout ends the session, so a client that has one waits in its session. There a write that is too late gets 40001. The login's profile has the default.

**Test.** test/known/fixed/hang-upsert-behind-a-lock-ignores-transaction-timeout.py.
