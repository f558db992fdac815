# Winning back functions' plans

## The problem

[Plans were dropped at each change of client](new-names.md), so that nobody missed a namesake. `DISCARD PLANS` also takes the plans of every kept statement and of the check.
A PL/pgSQL call got 0.35 of PgBouncer. River got 0.44 and graphile-worker 0.33, and `pg_stat_statements` showed River planning every statement at every call.

## Options

| Option | Verdict |
|---|---|
| Share bodies whose names cannot be hidden | Not built. A new operator or schema ends all plans by itself, and a table in the first schema is safe. But any call with arguments can get a closer overload, and `CREATE CAST` changes what `'a' \|\| 1` means and ends no plan. Ruling those out needs every expression's type |
| Look between the call and its commit, and run it again | Not built. No cache tells of new types or casts, and a statement inside a block cannot be run again |
| **Make the drop cheaper** | It rides in the lease's first write, and the check [plans in half the time](cheaper-check.md) |
| **Give a client the backend that has its plans,** if that is idle | For any function. It does nothing once clients queue |
| Share where the client's own session would have a plan already | Built, and taken out: see below |
| Do not count what is inlined in an index | This was all of River's code. Built, and [taken out](bugs/inlined-function-in-a-shared-plan.md) |

## Steady statements

The old objection was that the node cannot see which branches a client has reached. Without branches there is nothing to see. If a statement is certain to run such a function, then its first
success, its *debut*, makes all the plans. A direct session keeps those whatever namesake comes, so any younger plan is one that the client could have had. That is the rule for kept statements, and needs no list of names.

| Trap | Rule |
|---|---|
| No row fires no trigger, and NULL skips a `STRICT` function | The tag must count a row; no `STRICT`, `WHEN`, children or rules |
| A failure stops short of a statement | Only a success counts. The error's own arguments may name nothing |
| PL/pgSQL looks up a cast only once `INTO` has a row, or `RETURN` a value | Both types must be built in, with a built-in cast between them |
| After `ANALYZE`, a direct session plans anew at its next call | Debuts end when any backend has read a definition anew |
| It does so too after running under another path | They end with any setting that shapes plans |

It was still not exact. An unrelated `CREATE SCHEMA` or `CREATE OPERATOR` ends a direct session's plans, and makes no backend read anything. If another client then calls the function, and a namesake follows,
that session finds the namesake, and ours kept the old table. A literal `'now'` in the check would show that plans have ended, but our own `DISCARD PLANS` hides that. Demanding a plan older than the client's latest call
would be exact, but no client in a queue has called since the last drop, so each would drop again. So the sharing was [taken out](steady-plans.patch).

Kept statements have always had the same gap (`wrong-kept-statement-misses-a-namesake-after-a-replan`). Closing it so would mean a Parse for each transaction of a queue, and it [stays open for a short time](kept-names.md).

## Numbers

PostgreSQL 18 on a shared host, whose speed drifted by a third between runs. pgbench: 500 clients, 24 backends, 6 cores for the server and 3 for the node, one second a run.
A cell has thousands of transactions a second, and the server's µs for each. Each row's builds took turns.

| Load | Before | Cheaper drop, and the own backend | With sharing, or for River inlining | PgBouncer |
|---|---|---|---|---|
| Call | 6.4 (729), 6.6 (702) | 8.5 (506), 7.8 (547) | | 19.0 (189), 21.9 (168) |
| Call | | 7.8 (519), 9.3 (467) | 13.4 (274), 16.4 (220) | 18.4 (189), 20.8 (176) |
| Update with a trigger, in a block | | 11.0 (333), 12.0 (316) | 12.2 (292), 12.5 (266) | 17.3 (202), 12.0 (302) |
| River, jobs | 3.9 (1027) | 4.4 (895) | | 8.7 (408) |
| River, jobs | | | 6.8 (487) | 8.8 (404) |
| graphile-worker, jobs | 1.0 (3835) | 1.2 (3109) | | 3.0 (1015) |

graphile-worker's `add_job` has branches, and found its own plans in half of its calls. PgBouncer drops its `LISTEN`, and so runs fewer of its polls.
