# A function beside a NULL was called

Case: `wrong-function-beside-a-null-writes-although-alone-it-is-not-called`. Found by a model testing merged writes.

**How it shows.** `VALUES ($1 || next_number())` took a number from a gapless counter although `$1` was NULL. Directly the planner drops that call.

**Cause.** A flush's plan is made without the values. The rule for this covered only `nextval`.

**Fix.** A function that does more than compute merges only as a column's whole value.

**Cost.** Other such statements pass through.

**Test.** The case.
