# A deployment failed the statements on borrowed backends

Case: `wrong-replaced-function-fails-an-insert-on-a-lent-backend`. Found by a model testing borrowed backends.

**How it showed.** An insert got 40001 when a function was replaced while it ran. The fault campaign met that 19 times in one run.

**Cause.** The proof was confirmed behind the statement, where one replacement looks like two, and nothing may run again.

**Fix.** A statement that passes through [no longer borrows](../borrowing-without-refusals.md), unless the server refuses its client's login.

**Test.** The case, and `TestNoChangeOfDefinitionsFailsATenantsStatement`.
