# Merged rows were indexed by a replaced function's old body

Case: `loss-merged-rows-are-indexed-by-a-replaced-functions-old-body`. Found by a model testing the changes to merging.

**How it shows.** After a SQL function in a unique index or partition key was replaced, new clients' rows still went by the old body. They were not found, and duplicates got in.

**Cause.** The server puts that body into its cache of the relation, which no reset drops. 0.3.0 mostly closed the backend, because a flush met the change while it ran code. [Dropping plans ahead of a flush](flush-kept-plans-from-before-a-revoke.md) found the change sooner, and kept it.

**Fix.** Writes to such a table pass through. And a backend is closed that finds a table with code changed, before a flush too.

**Cost.** Those writes do not merge.

**Test.** The case.
