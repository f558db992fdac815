# Under transaction_timeout an older write beat a newer one

Case: loss-transaction-timeout-lets-an-older-guarded-write-beat-a-newer-one

Found by a model testing the fixes to lending and to blocked rows.

**How it showed.** A guarded upsert waited for a lock, got a later `now()`, and overwrote a newer write, in five rounds of five.

**Cause.** A fix caused it: that for [an upsert that ignored transaction_timeout](hang-upsert-behind-a-lock-ignores-transaction-timeout.md) left such a row to its session, which has no time of arrival to give it.

**Fix.** The row waits in a patient flush again, and that has its client's `transaction_timeout`. The server's 25P04 goes to the client, and ends its session.

**Test.** The case.
