# A purge fell between a role's only backend and its replacement

Case: `leak-purge-misses-a-role-whose-backend-is-being-replaced`. Found by a model testing [an earlier fix](purge-found-no-backend.md).

**How it showed.** With `max-role-backends` of 1, clients with an old password went on inserting after their role's backends had been terminated.

**Cause.** The backend that was to make way still counted, although it ends before the dial begins.

**Fix.** That moment counts as a time without a backend.

**Cost.** Where a role has room for only one backend, replacing it [ends its clients with an older password](no-backend-for-an-old-password.md).

**Test.** `TestReplacingTheOnlyBackendIsATimeWithoutOne`, which failed without the fix.
