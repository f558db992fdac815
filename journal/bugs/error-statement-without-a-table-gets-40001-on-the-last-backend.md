# A statement without a table got 40001 on the last backend

Found by the test suite.

**How it showed.** After a change of password, the first `SELECT 2` on a lent backend got 40001.

**Cause.** A fix caused it. A backend's first statement reads the catalog, which looks like a change, and to confirm it takes a second backend that the old password cannot open. The deleted search for resets had warmed that backend.

**Fix.** A bare statement that names no table needs no confirmation. One that names a table still gets 40001 there, as in 0.4.0; that is the case `error-first-statement-on-the-last-lent-backend-gets-40001`.

**Test.** The cases `wrong-tenant-without-a-backend-is-ended-after-password-change` and `wrong-tenants-past-half-the-budget-are-ended-after-password-change`.
