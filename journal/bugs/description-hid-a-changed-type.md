# A description hid a changed type

Fixed for inserts that merge. Case: `wrong-prepared-insert-misses-a-column-that-becomes-a-domain`.

**How it showed.** A returned column became a domain over its old type, and a prepared insert went on where directly it gets 0A000. Its rows and results were right.

**Cause.** A node compares descriptions to learn whether a prepared statement's result has changed. The server compares the types themselves, and collations. A description has a domain's base type, and no collation.

**Fix.** A study knows the table's columns, so its description also has their true types and collations. If only those differ, the table is checked once more, since the column may have been changed back,
and the Bind fails as on the server.

**Left** (`wrong-prepared-select-misses-a-column-that-becomes-a-domain`). A statement that a backend describes or runs has only descriptions to compare. Considered, and not built:
`pg_prepared_statements.result_types` has true types, but only from 16 on, only for named statements, and without collations. `pg_attribute` can be asked only once the description
has named the tables, which adds a round trip to each Parse. Either would only make a statement fail that now gives right rows.

**Test.** test/sessions/testdata/retyped.txt.
