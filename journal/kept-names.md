# A namesake behind a shared statement

## The problem

DDL ends a statement's plan on all backends. A direct session then looks its names up at its own next run. A [shared copy](kept-plans.md) is planned at anybody's next run,
and misses a namesake that comes between the two. It did so for as long as the plan lasted. Meeting a committed namesake is always allowed, since any session may be made to plan anew.

## Options

Each rides in the same write as the Bind, where another client has last used the copy ([patch](kept-names.patch)). The load was pgbench's prepared select, with 64 clients and 16 backends, on PostgreSQL 18.
Builds took turns for 2 s each. The machine was overloaded and one build's rate varied by half, so the table has the medians of CPU time, in µs for a select.

| Ahead of the Bind | Runs | Server | Node | The case |
|---|---|---|---|---|
| Nothing | 4 | 70 | 65 | Wrong |
| A `DO` block that [looks](new-names.md#the-look), and discards the plans if a relation has changed | 4 | 200 | 88 | Right |
| `DISCARD PLANS` | 4 | 163 | 80 | Right |
| **A new Parse, with a round trip for its result** (chosen) | 4 | 138 | 89 | Right |
| Nothing | 8 | 67 | 61 | Wrong |
| The prepared look alone, which ends no plan | 8 | 78 | 62 | Not run |
| Nothing, but old copies are parsed again | 8 | 69 | 62 | Wrong for up to 0.4 s |

The prepared look is the floor for a look at each change of client, and costs the server 16%. Plain SQL has no hidden way to end a plan: another search path shows in `current_schemas`,
and `session_replication_role` needs a superuser.

**No look ahead is exact.** Two direct sessions showed that, on 15 and 18. Both wait at their Bind for a migration that has locked the table, and which then makes the namesake.
The one whose plan had ended finds the new table. The one whose plan was fresh, and whose look had just seen no change, keeps the old.
So one look for all waiting clients was not built: it would be cheaper, and as wrong. Nor does the look see functions, types or casts.

## The choice

The first choice was the last row, for its speed: a copy was parsed again after DDL through the node, after any change that the backend's mark had seen, and after a minute.
That let a write go to the wrong table, which no speed is worth.

Now a copy serves only the statement that it was parsed for, so it is planned only at that client's runs, as directly. It must also be that statement's latest copy.
Otherwise a client could meet the new table on one backend, and then the old one on another. `BEGIN`, `COMMIT` and `ROLLBACK` name nothing, and stay shared.

A copy for each client on each backend was considered, since a join of eight tables now runs at a tenth of its rate. It would let a client go back from the new table to the old, and was not built.

What could win the speed back is a proof that no name of a statement can be hidden, with a Parse for each transaction of any other. That is easy for tables in the path's first schema.
For calls and casts it [needs every expression's type](steady-plans.md#options).
