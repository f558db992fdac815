# Plans end with the lease

**Problem.** Backends kept clients' prepared statements, shared by their text, and functions kept their plans. A parsed statement
holds more than its text: the tables that its names stood for, its constants, and values that the planner has folded. So one client's
`DELETE` emptied a permanent table in place of a temporary one, and 26 of 30 tenants got another's rows.

**Options.**

| Option | Why not |
|---|---|
| Put more into the key by which statements are shared | It cannot hold what a name stands for, a `SET LOCAL`, or what a function folds |
| Keep each client's own copies on each backend | A copy misses what the client has done on other backends, such as making its first temporary table. Under load a client hardly ever meets its last backend |
| `DISCARD PLANS` only where the hint has seen a function | A gap in the hint would be a leak |
| Drop everything in each scrub | Chosen |

The server may parse any prepared statement again at any moment, as after `ANALYZE`. So a fresh Parse finds tables that a direct
connection could find too, and a stale one need not.

**Design.** Each scrub has `DEALLOCATE ALL` and `DISCARD PLANS`. A statement is parsed when a lease first needs it, under the client's
own name. That removed the cache, its keys, the second set of names, and the care for names that an earlier client may have left.

[Two settings of the compiler](bugs/compiled-function-served-other-settings.md) and two other things outlast those commands, and cost a backend:

- PL/pgSQL looks up a variable's type once. A backend is closed after a function that declares `table.column%TYPE`, a type that is
  neither built in nor a row, or one whose unqualified name several schemas have; and after dynamic SQL if the database has such a function. A check for DDL at the start of each lease would be cheaper, but misses a transaction that
  alters the table or sets `search_path`, and then calls the function.
- A session's first temporary object makes the server plan anew, because it adds a schema to the path. On a backend that has that schema
  already, nothing does. Such a backend serves only clients that have had a temporary object themselves.

**Cost.** The server's CPU time for each transaction, with pgbench in prepared mode, 4 clients and PostgreSQL 18. One run each on a
very busy machine, start-up included:

| | Before | After |
|---|---|---|
| A select by key | 160 µs | 600 µs |
| `BEGIN`, an insert, `COMMIT` | 560 µs | 1,130 µs |
| A function with `table.column%TYPE` | 530 µs | 12,700 µs |

`DISCARD PLANS` also drops the plans of the scrub's own statements. A prepared statement that returns rows costs one more round trip
in each lease, to check that its result is unchanged. Merged inserts are not affected.

**Wrong guess.** That `DISCARD PLANS` between clients would be enough for temporary tables. A client that calls a function, makes its
first temporary table and calls it again, all in one transaction, still hit the permanent table.
