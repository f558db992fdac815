# A cancel failed a COMMIT that was stored

Found by a model testing drivers under cancels.

**How it showed.** With JDBC's `autosave`, `commit()` threw 57014 for 10 of about 2,400 transactions, and they were stored.

**Cause.** Autosave sends a Query inside a pipeline. PostgreSQL 18 commits such a Query at Sync only if some message has begun a command since,
so the proxy put an empty Parse ahead of every Sync of that transaction. One stood behind the `COMMIT`, and a cancel that hit it was relayed.

**Fix.** The Parse is left out if the request has an Execute, which begins a command too.

**Cost.** None.

**Test.** `TestNoCancelFailsAStatementBehindAMixedBegin` in test/sessions, which failed without the fix.
