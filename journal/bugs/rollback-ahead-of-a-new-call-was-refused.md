# A rollback ahead of a new call was refused

Case: `wrong-rollback-ahead-of-a-new-call-is-refused`. Found by a model testing drivers. A fix had caused it.

**How it showed.** In a failed transaction, `ROLLBACK; SELECT f()` got 25P02, and the transaction stayed.

**Cause.** Such a Query is split if its rest needs the client's statements. That was decided before `f` had been looked up, and the lending after, so it ran in the failed transaction.

**Fix.** The look-up comes first. If the verdict still changes between the two, nothing is lent.
