# Two draws from one sequence changed places

Case: `wrong-lastval-is-a-defaults-draw-and-not-the-id`. Found by a model testing merged inserts.

**How it shows.** `lastval()` was the number in a default, and not the ID that the statement drew for a later column.

**Cause.** `INSERT .. SELECT` computes its list before the defaults, and `VALUES` goes by the table's order.

**Considered.** A statement for each row. That is a `SELECT` too, if it has values to test.

**Fix.** A statement passes through if a column that it must name draws from the sequence of an earlier column.

**Cost.** It does not merge.

**Test.** The case.
