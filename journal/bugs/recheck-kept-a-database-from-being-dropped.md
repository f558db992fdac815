# A recheck kept a database from being dropped

Case: `wrong-recheck-reopens-a-backend-and-fails-drop-database`. Found by a model testing the fixes of logins.

**How it showed.** After `REVOKE CONNECT` and a termination, `DROP DATABASE` got 55006.

**Cause.** The fix of [purge-in-one-transaction](purge-in-one-transaction.md) answered the termination with a trial login, and kept its backend.

**Fix.** A login without backends is rechecked only when it opens one, and the trial's is closed.

**Test.** The case.
