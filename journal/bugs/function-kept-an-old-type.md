# A function kept a variable's old type

**Found by:** a model testing prepared statements and sequences (`loss-function-keeps-a-column-type-from-before-a-migration`).

**How it showed:** After a column was widened, new clients' amounts were still rounded to the old scale. A `%ROWTYPE` variable likewise had
the columns of another tenant's table.

**Cause:** PL/pgSQL looks up a variable's type when a backend first runs the function. `DISCARD PLANS` does not make it look again.

**Fix:** The backend is closed after a function that declares `table.column%TYPE`, or a type whose unqualified name several schemas have. So is one that creates a function with variables, since that compiles it too; a test that failed by chance showed this.

**Cost:** A new backend for each transaction that runs such a function. See [the design](../plans-end-with-the-lease.md).

**Left:** A backend that ran the function while the name was in one schema alone can serve one more lease after a second schema gets it.

**Test:** The scripts on variables in test/sessions/testdata/plans.txt, and `TestDeclarations`.
