# Earlier code ran under a later function's path

Case: `leak-deferred-trigger-runs-under-a-later-functions-path`. Found by a model testing the fixes of the proof.

**How it showed.** A function with `SET search_path` fired a deferred trigger, or fetched from a cursor. What that set reached the next client.

**Cause.** A function's own path was not among its verdict's schemas.

**Fix.** It is, if the statement has a `SET CONSTRAINTS`, `FETCH` or `MOVE`.

**Cost.** Such a transaction may be swept.

**Test.** The case.
