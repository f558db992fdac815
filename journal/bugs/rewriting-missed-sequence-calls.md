# Rewriting missed some calls of `currval()`, and took others that were none

Cases: `wrong-currval-rewriting-misses-or-breaks-statements` and `wrong-currval-fails-in-triggers-defaults-and-chains`. Found by models testing
prepared statements and sequences.

**How it showed.** 55000 in `COPY`, `CREATE TABLE AS`, `EXPLAIN ANALYZE`, a `DO` block in plain quotes, and a statement prepared in the same transaction.
A user's own `currval` was not called, and a column lost its name beside `WITH ORDINALITY`.

**Cause.** Only queries were rewritten, and any word `currval` ahead of a parenthesis was taken for the built-in function.

**Fix.** A call is rewritten wherever the statement runs it and does not store it. The added text has no single quotes, so it fits any block.
A relation's name, another schema's function, and a name that a user's function takes on the search path are left alone.

**Cost.** A round trip at the first `EXECUTE` of such a statement in the transaction that prepared it.

**Test.** `TestScripts`, sequences.txt: "calls outside a plain query" and "a user's own currval".

**Still open.** A trigger, default or function gets 55000 for a value from an earlier transaction. Its text cannot be rewritten, and the value cannot be given
to the backend without harm to other clients: [sequence-values](../sequence-values.md) has the attempts. It never gets a wrong value.
