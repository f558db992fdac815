# One insert, many spellings

## Problem

Of the append paths of 32 well-known applications, 15 ran in autocommit and only 9 of those merged. The rest failed on how they
were written, not on what they did: Prisma's `"public"."t"."c"`, sqlc's `COALESCE`, a function in Temporal's generated columns.
Others merged but fell apart into forms. With 20 nullable columns a literal driver ran at 2,600 rows a second against 52,000,
because each pattern of `NULL` was studied by itself.

## NULL and DEFAULT

`NULL` has no type and no cast, and `5` or `'a'::uuid` has, so the lifted texts differ. Only the last option was built.

| Option | Verdict |
|---|---|
| Lift every whole value as untyped text | Wrong: `007` and `'007'` differ in a text column, and `1.5` and `'1.5'` in an integer one |
| `CASE WHEN flag THEN default ELSE value END` | Carries any default, but rules out `COPY` |
| Keep a list of forms under each statement, and test a row against each | A form that has seen no value in a column fits few rows, so the list grows as before |
| **Spell a blank as another row spelled a value in that place** | A NULL is the same under any type and casts. The texts converge after a few rows, before any study |

The first sketch learned spellings only from forms that had merged. A thousand clients that start together would then each
have asked for a study. So spellings are learned at once, and those that no merged form has confirmed are dropped on a refusal.
Otherwise one client's `true` for an integer would have sent every other row with a NULL there past the batches.

`DEFAULT` needs the catalog, and the learned spellings are not checked against DDL. So they only pick the form. The constant
comes from that form's plan, which each flush checks, and a row whose default is no constant gets a form with `DEFAULT` in it.

Lifting used to reuse a parameter where `SET` repeated a literal of the row. That made the form depend on the values, and is gone.

Not solved: psycopg 3 declares no type for `None` and the smallest one for each integer, so its patterns are still forms.
Giving those parameters another row's types would change what a Describe answers.

## Users' functions

`IMMUTABLE` proves nothing. Such a function may read the table, draw from a sequence or raise a notice, and Temporal's reads
`TimeZone`. Running each row as its own statement would give notices an owner, but would leave a function's `nextval`,
`set_config` or advisory lock on a flush's backend. So the body is read, with the grammar that clients' expressions already
have. One expression over native, pure functions passes, and anything else is refused as before. If it touches a time, rows are
divided by zone, and those that hold the word "now" run alone.

The first version forgot that the server believes the label, and keeps the result of such a call on constants in a prepared plan.
A default of `tenant()`, an `IMMUTABLE` wrapper around `current_setting`, would then give one tenant's name to another's row.
Bodies may no longer read settings, and those that touch a time are refused in defaults and policies, which are part of the plan.

## A search_path for each client

Sharing a study between paths by resolving the names under each would still cost a round trip for each path, and a check for each in
every flush. Instead the form is planned once under no path, with a condition that needs none: no other schema has a relation,
function or operator of any name in the statement. Then a path either contains the table's schema, which its text tells, or fails.
A schema for each tenant breaks the condition, and those clients keep their own batches, as they must. The shared plan is tried only
after a second path has appeared, so that an application with one path pays nothing.

## What the server computes ahead

Alone, a statement is planned with its values, and the planner computes whatever has no column, even in a branch that is not
taken. The parser therefore had to learn precedence, to find those parts. Listing them was not enough:

| Case | Found by | Answer |
|---|---|---|
| `COALESCE($1, t.n) * $2` loses its column, and then overflows | Reading the planner's rules | Refused |
| `$1 * 1.2 >= t.f` converts a computed numeric to a float | Generated statements | One more witness |
| `RETURNING CASE WHEN $1 THEN v END` is described with `v`'s length once it is folded | Generated statements | Refused |
| A row that ran alone lost its client's `plan_cache_mode`, and failed at another message | Generated statements | The row carries it |
| `COALESCE($1, $2)` in `VALUES` never read a malformed `$2` from its array | Reading the code | Every value in a branch is read first |

`TestGeneratedExpressions` found its three in the first 2,500 statements, and none in the next 6,000. It missed the last case
because it had no malformed values, which it has now.

## Rates

Each form should reach 0.7 of the rate of its plainest equivalent. These are three rounds at `d1c7fe5`, each the form for 3 s and
then its equivalent, by the method of [cliffs](cliffs.md#method): 1,000 clients, one node and PostgreSQL 18.6 on 3 cores of a busy machine.

```sh
carpoolbench suite spellings daily5000 attach postgis --with='--proxies 1 --no-ceiling'
```

| Load | What differs | Rows/s | Equivalent's | Ratios | Median |
|---|---|---|---|---|---|
| `prisma` | Qualified names in `RETURNING`, against bare ones | 24,900; 25,300; 27,300 | 26,300; 24,300; 26,900 | 0.94, 1.04, 1.02 | 1.02 |
| `prisma-upsert` | The same in `DO UPDATE` | 19,300; 17,200; 23,900 | 20,000; 11,500; 24,900 | 0.97, 1.49, 0.96 | 0.97 |
| `close` | Bind, Execute, Close, Sync, against no Close | 22,400; 26,700; 25,000 | 25,100; 22,700; 28,900 | 0.89, 1.18, 0.87 | 0.89 |
| `unsynced` | Parse, Describe, Flush, then that, against two round trips with Sync | 12,700; 15,000; 15,600 | 15,300; 17,400; 20,000 | 0.83, 0.86, 0.78 | 0.83 |
| `flush` | Bind, Execute, Flush, Sync, against no Flush | 19,700; 31,300; 26,900 | 19,600; 27,800; 30,800 | 1.00, 1.12, 0.87 | 1.00 |
| `nulls` | Varying `NULL` and `DEFAULT`, against values | 12,900; 26,800; 20,200 | 19,700; 21,000; 18,200 | 0.65, 1.27, 1.11 | 1.11 |
| `expressions` | `COALESCE`, `NULLIF` and `CASE`, against parameters | 13,600; 19,400; 18,500 | 16,700; 18,800; 23,300 | 0.82, 1.03, 0.79 | 0.82 |
| `select` | `INSERT .. SELECT`, against `VALUES` | 14,900; 26,000; 25,200 | 20,100; 26,000; 30,700 | 0.74, 1.00, 0.82 | 0.82 |
| `function` | A user's SQL function in a generated column, against its expression | 17,500; 22,300; 28,700 | 20,100; 24,400; 35,900 | 0.87, 0.92, 0.80 | 0.87 |
| `plpgsql` | The same in PL/pgSQL | 15,900; 19,900; 25,400 | 16,600; 22,900; 37,000 | 0.96, 0.87, 0.69 | 0.87 |
| `tenants` | A custom setting for each client, against none | 12,300; 20,500; 33,400 | 14,200; 27,300; 31,100 | 0.87, 0.75, 1.08 | 0.87 |
| `paths` | A `search_path` for each client, against one | 15,500; 19,400; 34,900 | 18,100; 29,400; 36,800 | 0.85, 0.66, 0.95 | 0.85 |
| `daily5000` | 5,000 partitions, against 8 | 15,800; 22,800; 22,000 | 17,300; 28,700; 17,200 | 0.91, 0.79, 1.28 | 0.91 |
| `attach` | 400 partitions and a new one each second, against no new ones | 4,700; 6,700; 11,400 | 17,300; 25,200; 19,200 | 0.27, 0.27, 0.59 | 0.27 |
| | The same at `7498c77`, where a busy table's rows wait for its study | 19,700; 21,700; 14,400 | 27,200; 29,400; 26,000 | 0.72, 0.74, 0.55 | 0.72 |
| `postgis` | `geometry`, against the same as `text`, on PostgreSQL 15.20 | 17,100; 20,700; 24,100 | 18,800; 26,800; 28,900 | 0.91, 0.77, 0.83 | 0.83 |

One load's rate varied up to twofold between rounds, so single ratios say little. Single rounds of `nulls`, `paths` and `plpgsql`
were under 0.7. An earlier five rounds on an overloaded machine gave `expressions` 0.69 (0.65 to 0.97): it cannot use `COPY`, and its
JSON is in a branch and so is parsed twice. `attach` is discussed in [cliffs](cliffs.md#what-is-left).

Replies and stored rows are compared with those of direct inserts by `cases/forms.txt` (names, blanks, expressions, functions, settings
and paths), `TestDriverPatterns` (Close and Flush) and `TestPostGIS`. `TestThousandsOfPartitions` compares replies and counts the rows.

## Thousands of partitions

The query for a table's facts joined on arrays of partitions. The catalogs' statistics say that `pg_inherits` has one parent, so the
planner scanned it once for each partition. Now the tree is walked a level at a time, nothing is joined, and what partitions inherit is
read once. With 5,000 partitions it runs in 150 to 220 ms on a busy machine, of which the version takes 70. For a plain table it
is no faster than before, 7 ms to plan and 2 to 5 to run; preparing it on the backend removes the planning.

With 400 partitions, a new one each second and 5,000 rows a second, p99 was 68 ms, against 21 with merging off. With 5,000 partitions
it was 1.4 s, and the database was three quarters busy (one run each). That is not solved: every new partition costs a study, and each backend a version.

## Sharing a table's facts between its forms

A table's forms now reuse its facts for 10 s. We expected that to cure slow starts with many forms, and it did not. In one run each, the
database's time for a row fell by 6 to 10% (50 tables and 5 roles, `tables1000`, `roles100`), and the share of rows merged hardly moved:
32% to 34% for `tables1000`, where the database was a quarter busy and p99 stayed over 12 s. Version 0.1.0 had the same rate there. The limit was not found.

## Text values in a binary COPY

A text cell used to keep its whole batch out of `COPY`. The plainest spellings of numbers, times, `bytea` and short arrays are now
converted in the proxy, in 30 to 420 ns a value. 40,000 mutated texts for each of 19 conversions, on PostgreSQL 15 and 18, gave the
server's own value whenever they were converted. Nanoseconds are rounded as the server does it, through a float.

## TimescaleDB

A hypertable's insert creates the chunk that it writes to, so that chunk's triggers cannot be vetted first. Hypertables pass through.
The extension was not available, and the test uses a stand-in for its list of hypertables.
