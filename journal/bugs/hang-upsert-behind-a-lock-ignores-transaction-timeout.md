# An upsert behind a lock ignored transaction_timeout

Case: hang-upsert-behind-a-lock-ignores-transaction-timeout

Found by a model testing the core's blocked rows.

**How it showed.** A guarded upsert waited for a lock beyond its client's transaction_timeout, and was then stored.

**Cause.** It waited in a patient flush, which has only the client's other two timeouts.

**Fix.** The patient flush has that timeout too, and its 25P04 ends the client's session. A first fix left such a row to its session, which [lost a newer write](loss-transaction-timeout-lets-an-older-guarded-write-beat-a-newer-one.md). The login's profile has the default.

**Test.** test/known/fixed/hang-upsert-behind-a-lock-ignores-transaction-timeout.py.
