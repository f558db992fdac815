# A variable kept another client's collation or temporary type

Cases: `wrong-function-keeps-another-tenants-collation`, `wrong-function-keeps-the-type-of-another-clients-temporary-table`. Found by a model testing what passes through.

**How it showed.** A function gave each tenant the first one's upper case, and passed a numeric through another client's `float8`.

**Cause.** PL/pgSQL looks both up when it compiles. The proof reads no collations and sees no temporary tables.

**Fix.** A declaration whose collation is not the server's own closes its backend. One whose type could be a temporary table's keeps the backend from other clients, if it has had temporary objects or the next client begins by making one.
Closing at every type that is not found would have hit each `parameter%TYPE`.

**Cost.** A connection for each such transaction, or for each change of client.

**Test.** The cases, and `spellings.sql` of `TestVerdicts`.

These rules were then [narrowed](rules-for-kept-code-closed-backends.md) and [completed](domain-kept-a-right-an-operator-or-words.md).
