# A read beside a harmless migration got 40001

Case: error-read-that-waits-for-a-harmless-migration-gets-40001

Found by a model testing the fixes for merged reads. **The fix for statements that run twice caused it;** 0.4.0 does not have it.

**How it showed.** Reads by key failed with 40001 while a migration added a domain's column, a policy with `pg_has_role()` or an index on a function.

**Cause.** A read that had run unconfirmed was refused unless it could still ride in a convoy, which asks far more than that it has left nothing.
And a read whose own Parse or Bind had stopped at the table's lock counted as having run.

**Fix.** `Verdict.EndsWithRollback` asks only whether anything can outlast a read-only transaction that was rolled back. It has its own list of harmless built-in functions.
A read that has stopped at a lock, before its Execute and outside any function, has not run.

**Test.** The case. `TestUnconfirmedReadRunsOnce` still has the reads that must be refused.
