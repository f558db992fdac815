# Several blocked roles shut out another

**Partly open.** Case: `hang-blocked-roles-shut-out-another-role`. Found by a model testing budgets.

**How it showed.** Clients of four roles waited for a locked table. A fifth role's read of another table got 53300.

**Cause.** The first role took all that clients may have, and the second the one spare place. The reserve did not depend on how many roles there were.

**Fix.** Each login that has a client without a pin is promised a place for its first statement. No other login's further statement, pin or blocked row may take it.
The fixed spare places stay for logins that come later. It does not matter what the others wait for.

**Cost.** Each other connected login takes one from a busy login's open transactions, and all together up to half of what pins leave. Of 24 backends it keeps at least 10, where it had 18. Flushes and the cap on pins are as before.

**Open.** Roles that connect only once the budget is full share the fixed spare places: `hang-roles-that-connect-behind-a-blocked-crowd-shut-out-another`. So do those past the half.
No reserve can cover any number of roles. What is left to try is to take a backend back, by cancelling a first statement that waits and running it later. That was not built, since a cancel can land after the lock is granted.

**Test.** The case, and `TestBlockedRolesShutOutNoOther`, which draws budgets, roles and uses.

**Built, and not kept.** A role without a backend could also have the last spare place, which is kept for another database. On 18, with 24 backends, one run each:

| The read of a free table by | As it is | With that |
|---|---|---|
| The third role | Waits | Answered |
| A fourth, once the third is blocked too | Waits | Waits |
| A client of another database | Answered | Waits |

So the case passes, the bug moves by one role, and a blocked database stops the others.
