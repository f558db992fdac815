# A client with a custom startup option was ended after a change of password

Case: `wrong-tenant-option-client-ended-after-password-change`. Found by a model that tested [the change which caused it](../startup-options.md).

**How it showed.** A client with `-c app.tenant=acme` got FATAL 28P01 for its first `SELECT`, though its role had idle backends.

**Cause.** Statements need a backend that logged in with their client's parameters. A login opened one only without the custom settings.

**Fix.** Where the server checks passwords, a login also opens a backend with all of its parameters, if there is none and half the budget is free.

**Cost.** A login on the server for each such set of parameters, also if its clients only insert.

**Test.** `TestRotatedPasswordWithStartupParameters` in test/access. `TestSteadyLoginsCostTheDatabaseOneCheapQueryEach` now has its hundred tenants log in under `trust`.

**Not covered.** With more tenants than that, one without a backend is [still ended](no-backend-for-an-old-password.md), unless someone has logged in with the new password.
Lending it another backend and setting the tenant there was judged on paper: a `RESET` inside a function would then store rows under no tenant, which is worse.
