# A hidden Parse swallowed a cancel

Case: `hang-cancel-of-a-prepared-statement-is-swallowed`. Found by a model testing what passes through.

**How it showed.** A prepared `UPDATE` waited for a lock, was cancelled, and was committed later.

**Cause.** The wait was that of a Parse in a transaction of the node's own, whose failure was hidden. The node then parsed again.

**Fix.** A cancel, timeout or deadlock there fails the request.

**Cost.** None.

**Test.** `TestHiddenStatementsHideNoCancel` in test/sessions.
