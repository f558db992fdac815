# A function kept a replaced procedure's outputs

Case: `loss-function-keeps-a-replaced-procedures-outputs`.

Found by a model reading the code against PostgreSQL's source.

**How it showed.** After a procedure gained an output, its caller put that into the wrong variable and stored it, for every new client.

**Cause.** PL/pgSQL works out once which variables take a `CALL`'s outputs, and no reset undoes that.

**Fix.** A `CALL` in a function counts like a variable's type: the backend is closed when the procedure changes, or at once if the path chooses among procedures with outputs. See [the rule](../no-plan-outlives-a-change.md).

**Test.** The case, and `TestVerdicts`.
