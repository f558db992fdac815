# A temporary table with a computed name hid no type

Case: `wrong-temporary-table-with-a-computed-name-hides-no-type`. Found by a model that checked the manual's stated limits.

**How it showed.** A function rounded a number to `float8`, the type that another client's call had found, where the caller's temporary table has `numeric`.

**Cause.** Only a name that was spelt out kept a client off a backend that had compiled for others.

**Fix.** A computed name now fits every type that is not built in. If it comes too late for a new backend, the server is asked ahead of each call which types are hidden, so only those calls are refused.

**Cost.** A connection whenever a backend that has had such a table, and has kept a type, changes hands. A query ahead of some calls there.

**Left,** and [since fixed](loss-function-that-makes-a-temporary-table-rounds-by-another-clients-type.md): one late statement that both makes the table and calls the function.

**Test.** `TestComputedTemporaryTableGivesNoOtherClientsType`.
