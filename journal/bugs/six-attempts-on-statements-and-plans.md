# Six attempts on statements and plans, none kept

These open cases had been judged only on paper. A model built a fix for each, ran its case on PostgreSQL 18, and then tried to break it. Each figure is from one run.

| Case | What was built | Its case | How it failed |
|---|---|---|---|
| `wrong-prepared-insert-goes-to-a-later-temporary-table` | A client that has had a temporary schema is lent its statements ahead of a new temporary table | Right | If another session had made and dropped a schema before, the row went to the **permanent** table, where directly and today it goes to the temporary one |
| `wrong-prepared-statement-gets-its-generic-plan-at-another-use` | A new copy is first bound to its statement's first five sets of values, so that the server has costs to compare | Right | Once an old value was no longer valid, as after an enum's label was renamed, a use with a good value failed with 22P02. Each use also plans six times |
| `wrong-renamed-type-breaks-a-prepared-statement` | A statement with a cast takes a spare pin | Right | Only 3 of 20 clients got one with 24 backends, and such clients no longer merge. Nearly every application casts |
| `wrong-function-reads-its-literals-anew` | A backend keeps its maker's plans past that client's `SET` | Still wrong | Something else still dropped the plan, which we did not trace. With 20 clients taking turns none kept its reading, since a plan serves only its maker |
| `wrong-function-cannot-execute-a-statement-whose-table-is-locked` | Lending waits for the lock | Right | A call that executed no prepared statement then failed with 55P03 behind the migration. The node cannot read which it is |
| `wrong-late-temporary-table-that-hides-a-type-is-refused` | A backend that has compiled a variable of such a type serves no other client | Right | 40 calls by four clients opened 40 backends in place of 1, with no temporary table at all. Any `%TYPE` would do that |

**Left to try.** For the first and third, and for a renamed label and a later role: the [witness](prepared-statements-differ-in-small-ways.md) that tells whether a plan has ended. A look at the catalog
[serves where the node may be early](literal-kept-its-zone-past-analyze.md), but these need it never to be late, and a schema that has come and gone leaves no row. We know of nothing for the other four, short of a backend for each client.

These had been built before, and were not tried again: [a migration between Parse and Bind](migration-between-an-inserts-parse-and-bind.md), [a column that becomes a domain](../second-attempts.md),
[a statement whose table is gone](broken-statement-was-not-listed.md), [a renamed label](prepared-statement-lost-its-enum-label.md), [`'today'` without a pin](untyped-now-was-read-anew.md) and
[a Describe's snapshot](describe-takes-the-snapshot.md). [A later role](prepared-statement-needs-its-schema.md) had been tried as messages to the server.
