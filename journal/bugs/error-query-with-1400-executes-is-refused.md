# A query with 1,400 EXECUTEs was refused

Case: error-query-with-1400-executes-is-refused

Found by a model filling the node's bounds.

**How it showed.** One query had 700 pairs of `EXECUTE`s, as psycopg2's `execute_batch` sends them. It got 54000.

**Cause.** The summary of a text has room for about a thousand commands, and left out only an `EXECUTE` that repeated the one just before it.

**Fix.** Whenever the list has grown by a quarter, it keeps only each name's first and last `EXECUTE` between two other commands. The limit that is left, on other commands, is now in the manual.

**Test.** The case, `TestFirstAndLastExecutesAreKept` and `TestSessionIsFollowedPastItsBounds`.
