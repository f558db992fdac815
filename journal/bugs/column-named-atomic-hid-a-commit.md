# A column named atomic hid a COMMIT

Case: `wrong-commit-behind-a-column-named-atomic-is-reported-as-failed`. Found by a model testing what passes through.

**How it showed.** The link failed behind `ALTER TABLE .. ADD atomic boolean; COMMIT`. The client was told of a failed transaction, and its row was stored.

**Cause.** The scanner took any `ATOMIC` in DDL for the start of a body, and counted `CASE` and `END` in it, though each may be a column's label. No later semicolon ended a statement.

**Fix.** A body starts only at `BEGIN ATOMIC` in `CREATE FUNCTION` or `PROCEDURE`, and ends at the first `END` that starts a statement, as in the server's grammar.
A query with a semicolon that the scanner may misread, as in SJIS, counts as one that may commit.

**Cost.** Such a query gets 08007 where it got 08006.

**Test.** `TestNoLossAtAnyTagHidesACommit` in test/sessions.
