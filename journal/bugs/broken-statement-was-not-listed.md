# A statement whose table was gone was not listed

Case: `wrong-statement-whose-table-is-gone-is-missed`.

**Cause.** `pg_prepared_statements` lists a backend's statements, and no backend takes a text that no longer parses.

**Fix.** While a statement cannot be lent, a lone `SELECT` that names the view gets a `WITH` query of the view's name, which adds the missing rows.
That shadows each use, so aliases and joins need no parsing. No other query changes. The first version lost the columns' origins in its `UNION`, which an older test caught. They are now taken from a Describe of the client's own text.

**Found on the way.** Lending such a statement by `PREPARE` left the node's own statement in the list. In a block it also left the node's portal, which failed the transaction with 42P03. Both are now closed.

**Left then** (`wrong-function-misses-a-statement-whose-table-is-gone`). Two ways were built, and neither serves a function or a view. The `WITH` query does not reach into them.
An empty statement under the name is listed with the wrong text, and a function's `EXECUTE` runs it in place of failing. Only the backend that parsed the statement is exact,
and keeping that would pin every client that prepares.

**Test.** The last script of test/sessions/testdata/broken.txt.

The `WITH` query has since [given way](../second-parse.md#which-imitations-went) to an empty stand-in and a clear error.
