# A rewritten call could not stand for a table

Case: `wrong-lastval-in-rows-from-is-a-syntax-error`. Found by a model testing the changes to `lastval()`.

**How it showed.** `SELECT * FROM ROWS FROM (lastval())` got 42601. So did a call in `DELETE .. USING`, or first in a join in parentheses.

**Cause.** A call becomes a `CASE`, which is no table. It was wrapped and given an alias only where the proxy saw it follow `FROM`.

**Fix.** Every call becomes `CAST(CASE .. END AS int8)`. The grammar allows that wherever it allows a call, and the column keeps the call's name.
The tracking of tables and aliases is gone. It costs nothing.

**Test.** "a call as a table" in test/sessions/testdata/sequences.txt.
