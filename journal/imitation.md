# What the node imitates, and what it leaves to a backend

**Problem.** A client's prepared statements are parsed again on other backends, its calls of `lastval()` are rewritten, and it shares a listener.
Each is an imitation, and ten open bugs were places where it showed. The plan was to keep only the forms that thousands of clients send,
to pin the client for the rest, and to delete what imitated them.

**That plan mostly failed, on paper.** A pin is exact only if it comes *before* the state leaves its backend, and the forms that go wrong show later:

| Pin for | Why not |
|---|---|
| A named statement with an enum literal | Job queues such as River write `state = 'available'` into each of their cached statements, so no worker would share a backend. And the server itself fails the statement after the next `ANALYZE`. It is a stated limit |
| A `PREPARE` that is more than plain | The trouble is in the query that later executes it, so every `PREPARE` would have to pin. Pools send a row of them at each login; those clients share today, and would meet the cap on pins |
| A call of `lastval()` in more than a bare `SELECT` | The draw came earlier, mostly in a flush. `INSERT INTO child VALUES (lastval())` works today, and would fail at its first use |
| A `LISTEN` in a transaction | A client that already listens must then be [moved the other way](bugs/channel-handover-counted-on-its-mark.md), which needs the same mark |

We also weighed sending a Query of several statements one by one, so that each could be prepared for just in time. That loses the syntax check of the whole text,
the implicit block, error positions and `current_query()`: more imitation, not less.

So the imitation stays. What gave a wrong value now gives the right one or an error:

| Bug | Now |
|---|---|
| `ALTER TABLE ..; EXECUTE` missed a changed result | The statement is tried ahead of the query, where a failure does no harm, and the server sees the change. Only if that fails does its `PREPARE` go into the text |
| A statement whose table was gone failed a pipeline that lists statements | A block tries it first. That also protects a client that is about to own its backend, and is lent all its statements |
| A literal kept its time zone after DDL | It is read anew once a definition behind its statement has been read again. `ANALYZE` is not followed |
| `lastval()` gave an earlier ID behind code that made, used and dropped a sequence | The proof shows that the code has DDL, and the call gets no value of the session's |
| `lastval()` for 50,000 rows took 100 times as long as directly | See below |

## `lastval()` for many rows

Each call must know whether its own statement has drawn. The exact test copies the lock table. The earlier shortcut named the sequences from the catalog and confirmed
that inside the transaction, which failed for partitions, triggers and `REPEATABLE READ`. Now the proof names them, verified just ahead of the statement, on another backend if
need be. DDL may still commit while the statement waits for its lock, so the exact test runs at the first two calls. A subquery runs once, and the first call is the one whose
`clock_timestamp()` is not later than that of a subquery. What remains is DDL that commits in that moment and draws only at a later row; the call then keeps the client's earlier ID.

## Calls that are told again

A query's survey of what the backend lacks went stale behind `setval`, `ALTER SEQUENCE` or `DISCARD SEQUENCES`. It was renewed only ahead of a call in the query's own text, and only behind such a word.
Now it is also renewed behind code that may draw, and ahead of each `EXECUTE`, whose statement reads the result from a local setting. One rewritten text thus serves on both sides of a `DISCARD SEQUENCES`.

`lastval()` was forgotten after any transaction with DDL and an insert that showed no draw. Only a drop or a rollback hides a draw, so it now takes one of those, or code that has DDL.
The proof had to tell that from DDL beside code: a domain's check that every query may reach had made each `ALTER SEQUENCE ..; SELECT lastval()` fail.

A statement with parameters can be executed by the query that makes its table again, since the server is asked for the names of its types.

## Still open

Each was tried on PostgreSQL 18.

| Bug | Attempt | Result |
|---|---|---|
| `lastval()` fails with 55000 behind a `setval` in its own statement, or behind an insert and a `DROP` | The renewals above | They mend three of the case's five plays. None fits inside a statement, and one behind a `DROP` finds no sign of a draw |
| A function does not find a statement whose table is gone (`wrong-function-misses-a-statement-whose-table-is-gone`; [the client's own query does](bugs/broken-statement-was-not-listed.md)) | Lending an empty statement under its name | The case passes, but the list gives `''` as its text, and a function's `EXECUTE` would run that in place of failing. No backend takes a text that does not parse |
| A notification does not have the ID that its sender got at login | Naming the client that last leased the sending backend | The case passes. With 16 senders, 279 of 1,600 notifications named another client, which is worse. And a node cannot know who held another node's backend |
| A prepared statement misses that its column has become a domain, or has another collation | Reading `result_types` of `pg_prepared_statements`, on the server alone | It shows the domain and not the collation. PostgreSQL 15 lacks it, and it would add a query to each Parse |
| `statement_timestamp()` is later than `now()` while the standby is away | Leaving the query as it came; and, on the server alone, putting `BEGIN` into its text | The first read had no answer after 5 s, as it waits for that standby. The second has equal times, but `current_query()` shows the `BEGIN` |
