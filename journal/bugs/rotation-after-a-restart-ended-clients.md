# A rotation over a minute after a restart ended clients

Case: `wrong-rotation-over-a-minute-after-a-restart-ends-clients`. Found by a model testing the fixes of logins.

**How it showed.** 75 s after a restart, a new password ended open transactions.

**Cause.** The fix of [purge-in-one-transaction](purge-in-one-transaction.md) confirms clients at the first look after a minute, and its intervals double.

**Fix.** One look is made at the minute.

**Test.** `TestRecheckIsDueOnceAPurgeMustBeOver` in internal/upstream/pool. The case takes 80 s, and is not in the suite.
