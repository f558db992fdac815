# A pause counted as an insert's transaction time

Case: `wrong-pause-ends-an-inserter-by-its-transaction-timeout`. Found by a model testing the operator's tools.

**How it showed.** A pause held a merged insert for longer than its client's `transaction_timeout`, which ended the session. A statement that passes through went on.

**Cause.** All of a parked row's time [counted towards that timeout](transaction-timeout-missed-parked-rows.md).

**Fix.** It counts from the end of the latest pause. `statement_timeout` and `park-timeout` run on.

**Cost.** A row that was waiting for a lock before the pause also gets its whole time again, since the node cannot see meanwhile whether the lock has gone.

**Test.** `TestPauseIsNoTransactionTimeOfAMergedInsert` in test/operation, seen to fail without the fix. It needs PostgreSQL 17 or later.
