# A denied `lastval()` names another routine

**Open.** Case: `wrong-denied-lastval-names-another-routine`.

**How it shows.** A role may not read the sequence of `lastval()`. The error's code and text are right, but its routine is `currval_oid` and its line 878, for `lastval` and 920 on PostgreSQL 18.

**Cause.** The backend has not drawn, so the call is [rewritten](../sequence-values.md) to `currval` of that sequence, which checks the right.

**Tried,** in SQL on 18. The real `lastval()` gives 55000 there, since it checks the right only after it has found a draw. A draw from a temporary sequence could show the line, but a role without `TEMP` gets 42501 for making one.

**Left to try.** Editing the error. That can mend the routine but not the line, and a text with both calls does not show which has failed.
