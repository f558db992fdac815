# A merged call took another's plan of a branch

Case: `leak-merged-call-takes-anothers-plan-of-a-new-branch`. Found by the model that fixed [the wider bug](flush-kept-plans-from-before-a-revoke.md).

**How it showed.** For up to a second after its role had lost a schema, a client could read that schema in a branch of a function that only another client had taken. So it could call a revoked SQL function, or store a renamed label.

**Cause.** The server tests those when it plans, and drops no plan when they change. A flush dropped its plans only for a client's first row of a statement.

**Considered.** Dropping all plans before each flush. Each drop has the versions of all its tables read again.

**Fix.** The check of each flush already reads the catalog's row of every object that the functions name. It now also reads the role's right to that object's schema, the right to run a function, a type's labels, and the roles of the reached tables' policies. A change rolls the flush back, and the next one plans anew.

**Cost.** A few look-ups in the server's caches for each flush that runs code; not measured. A client that had taken the branch loses it at once, where directly it keeps it until its plan goes.

**Built-in functions.** `leak-kept-plan-outlives-a-revoked-built-in-function`. The check now also lists the named built-in functions and operators that the role may not run, and the search configurations if a body calls `to_tsvector`.
A built-in function that only a cast calls is not covered. That left [declared types](declared-type-outlived-its-schema.md).

**Test.** `TestFlushKeepsNoPlanOfABranchPastAChange`. Five of its six changes failed before; 15 and 18 drop a policy's plan themselves.
