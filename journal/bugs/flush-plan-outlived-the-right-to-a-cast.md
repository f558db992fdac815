# A flush's plan outlived the right to a cast's function

Case: `leak-merged-plan-outlives-the-right-to-a-casts-function`. Found by reading.

**How it showed.** For up to a minute after `EXECUTE` on `int4(numeric)` was revoked, a client that took a trigger's branch for the first time stored its row by another's plan, which had folded that cast. Directly it gets 42501.

**Cause.** The server records no plan's dependence on a built-in function. The check listed those that a body names, and a cast names none. Nor does a type's output, or a built-in function that calls another.

**Considered.** Adding the casts' functions to the list: some 200 look-ups for each flush, and it misses the other two. A digest of all built-in functions: a scan of `pg_proc` for each flush.

**Fix.** Ahead of its rows and behind them, a flush that runs code asks whether the backend has heard of a change to any function, as [sessions do](../shared-plans.md). If so it rolls back, and goes again with new plans.
That second attempt asks nothing, so constant DDL cannot starve it. A backend that cannot tell, for want of `track_counts` or of a right, gets new plans for each flush.

**Cost.** Two small statements for each flush that runs code; not measured. Any function's DDL now costs each such backend its plans.

**Test.** The case, and three more lines of `TestFlushKeepsNoPlanOfABranchPastAChange`.
