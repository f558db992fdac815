# A client's own code was replaced before a proof could see it

**How it showed.** In one transaction a client replaces a function, calls it, and puts the old body back. A custom setting that the passing body had made was lost, unless the node could read its name.
A model found it by trying 16 forms of `loss-setting-made-by-a-definition-that-comes-and-goes`, most with the client's own DDL. Five lost the setting: a computed name, dynamic SQL, a `RETURN` body, a view, and a call by `CREATE TABLE AS`.

**Cause.** Defining unproved code made an owner only if the transaction also ran a query, and dropped or rolled back. `CREATE OR REPLACE` and `ALTER` undo a definition as well, and DDL can run one.

**Fix.** From the statement that defines such code, the session counts statements. A third or later one that may alter, replace or drop makes an owner, whatever came between. So does DDL inside code, whose order is not known.

A second list of 23 forms found DDL that brings unproved code into reach, and had not counted as defining it: `ENABLE TRIGGER`, `PARTITION OF` a table with a trigger, the renaming of a schema,
and an operator that names its function by a string. These now count. So does `PREPARE TRANSACTION` as a way to put code out of sight.

**Cost.** A migration that defines unproved code, and alters anything two statements later in the same transaction, keeps its backend until it leaves. `CREATE FUNCTION` with only its `ALTER .. OWNER` behind it does not. Transactions without DDL pay nothing.

**Test.** test/sessions/testdata/redefined.txt.

**Still open** is code that is defined by [another session](../owners.md#what-is-still-open).
