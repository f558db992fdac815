# A function kept a variable's old type

**Found by:** a model testing prepared statements and sequences (`loss-function-keeps-a-column-type-from-before-a-migration`), and one testing
the first fix (`loss-function-rounds-to-an-old-type-for-new-clients`, `wrong-function-fails-for-new-clients-after-its-enum-is-replaced`).

**How it showed:** After a column or a domain was widened, new clients' amounts were still rounded to the old scale. After an enum was
replaced, their inserts failed in a trigger. A `%ROWTYPE` variable had the columns of another tenant's table.

**Cause:** PL/pgSQL looks up a variable's type when a backend first runs the function. `DISCARD PLANS` does not make it look again, and DDL
does so only for a row type.

**Fix:** The backend is closed after a function that declares `table.column%TYPE`, a type that is neither built in nor a row, or a type whose
unqualified name several schemas have. So is one that creates a function with variables, since that compiles it too. After code that the
hint cannot follow, it is closed if the database has any such function; where the role cannot read definitions, any procedural function.

**Tried first:** Only `%TYPE` and names in several schemas, and only in calls that the hint had followed. Closing backends only after DDL
would be cheaper, but DDL on types that bypasses the node leaves no sign.

**Cost:** A new backend for each such transaction, and up to three more queries after dynamic SQL. See [the design](../plans-end-with-the-lease.md).

**Left:** A backend that ran the function while a row type's name was in one schema alone can serve one more lease after a second schema
gets it (`wrong-function-keeps-the-row-type-of-another-schema`).

**Test:** The scripts on variables, arrays and rows in test/sessions/testdata/plans.txt, and `TestDeclarations`.
