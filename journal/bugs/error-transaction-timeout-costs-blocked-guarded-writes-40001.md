# Under transaction_timeout blocked writes got 40001

Case: error-transaction-timeout-costs-blocked-guarded-writes-40001

Found by a model testing the fixes to lending and to blocked rows.

**How it showed.** Seven of eight guarded upserts behind a lock of one second were refused as late.

**Cause.** A fix caused it: that for [an upsert that ignored transaction_timeout](hang-upsert-behind-a-lock-ignores-transaction-timeout.md) left such a row to its session, which has no time of arrival to give it.

**Fix.** The row waits in a patient flush again, and that has its client's `transaction_timeout`. The server's 25P04 goes to the client, and ends its session.

**Test.** The case.
