# Idle backends took the place that is kept for COMMIT PREPARED

Case: `hang-commit-prepared-gets-no-backend-beside-idle-guards`. Found by a model testing [the fix that caused it](purge-found-no-backend.md).

**How it showed.** Readers waited for a prepared transaction's lock, and its `COMMIT PREPARED` got 53300 while five backends were idle.

**Cause.** A login that had any backend, however stuck, could not take the last one of clients with an older password. Those filled the kept places.

**Fix.** A queue with no lease may take one after 250 ms, if all of its login's backends are stuck.

**Cost.** The clients with an older password whose backend it takes [are ended](no-backend-for-an-old-password.md).

**Test.** `TestGuardsMakeWayForAQueueWithoutALease`, which failed without the fix.
