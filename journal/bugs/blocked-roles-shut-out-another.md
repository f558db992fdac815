# Several blocked roles shut out another

Case: `hang-blocked-roles-shut-out-another-role`. Found by a model testing budgets.

**How it showed.** Clients of four roles waited for a locked table. A fifth role's read of another table got 53300.

**Cause.** The first role took all that clients may have, and the second the one spare place. The reserve did not depend on how many roles there were.

**Fix.** Each login that has a client without a pin is promised a place for its first statement. No other login's further statement, pin or blocked row may take it.
The fixed spare places stay for logins that come later. It does not matter what the others wait for.

**Cost.** Each other connected login takes one from a busy login's open transactions, and all together up to half of what pins leave. Of 24 backends it keeps at least 10, where it had 18. Flushes and the cap on pins are as before.

**Test.** The case, and `TestBlockedRolesShutOutNoOther`, which draws budgets, roles and uses.
