# A guarded write that returned a large value got 40001 behind a lock

Case: error-guarded-write-that-returns-a-large-value-gets-40001-behind-a-lock

**Found by** a model testing the fixes to lending and to blocked rows.

**How it showed.** `UPDATE .. SET at = now() WHERE .. AND at < now() RETURNING doc` waited for a row lock, and then got 40001 because its result had 100 KB.

**Cause.** Its patient flush had the statement of a batch, which fails beyond 64 KB. Its session could have streamed the result, but with a late time, so it was refused.

**Fix.** A patient flush has a statement without that limit, and counts what it reads before it commits. Beyond 4 MB the row is still refused, since a node would otherwise hold up to a gigabyte for each waiter; that is the case `error-guarded-write-that-returns-megabytes-gets-40001-behind-a-lock`.

**Test.** The case.
