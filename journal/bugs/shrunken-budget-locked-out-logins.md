# A shrunken budget locked out logins and the console

Case: `hang-shrunken-budget-locks-out-logins-and-console`. Found by a model testing the operator's tools.

**How it showed.** When a second node started while 50 transactions were open, every login to the first got 53300, and its health checks stopped.

**Cause.** One login took the place of the node's own backend, and was then closed as surplus. No look-up could open another.

**Fix.** While clients' backends alone fill the budget, look-ups may have one beyond it.

**Cost.** None: the budget has shrunk, so the node still holds no more than it did.

**Test.** `TestLoginsWorkWhileTransactionsExceedAShrunkenBudget` in test/access.
