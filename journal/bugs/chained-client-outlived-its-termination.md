# A chained client outlived the termination of its backend

Case: `wrong-chained-client-outlives-the-termination-of-its-backend`. Found by a model testing [a fix](restart-ended-plain-sessions.md).

**How it showed.** After `pg_terminate_backend`, its idle transaction came back on another backend.

**Cause.** Any loss of an empty block was made good.

**Fix.** That of an idle client is so only in a pause.

**Cost.** None.

**Test.** The case, in test/known/fixed.
