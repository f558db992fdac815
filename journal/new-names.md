# A name gets a new meaning behind a shared plan

## The problem

PostgreSQL plans anew when an object in a plan changes, but not when a namesake comes to hide it. A session of its own looks a name up when a function first
reaches that statement. We [verified names at a client's first call](kept-plans.md), which misses a branch that it reaches at a later one
(`wrong-branch-meets-another-clients-old-plan`). The node cannot see which branches a client has reached, so any call may be the first.

That case now has 14 plays: tables, overloads, operators, domains, collations, text search configurations and `%TYPE`; in autocommit, inside a transaction, in a cursor,
in a deferred trigger, and between a Bind and its Execute. 13 were wrong, and none is now.

## Options

Transactions a second, in three alternating runs of three seconds. The function claims a job in three statements. PostgreSQL 18, 16 backends, and pgbench, node and server on four cores of
a heavily loaded machine, so only large differences mean anything.

| | One call, 200 clients | One call, 4 clients | `BEGIN`, a select, the call, `COMMIT`; 200 clients |
|---|---|---|---|
| Before, and wrong | 5,096, 4,964, 3,528 | 2,305, 2,868, 2,387 | 1,952, 2,317, 3,017 |
| **Drop the plans at each change of client** (chosen) | 2,668, 2,429, 1,969 | 1,286, 2,185, 1,850 | 1,190, 1,732, 1,649 |
| Look first ([patch](look-at-names.patch)) | 3,795, 5,223, 3,870 | 1,311, 1,945, 2,080 | 1,334, 1,713, 2,001 |

The second is the third with `namesHold` always false.

## The look

It needs no list of names. A backend forgets all its lists of functions, or of operators, when any one changes, and all its misses of `pg_filenode_relation` when any relation does.
So one prepared statement asks for three things that do not exist, and compares the counts of index scans before and after. A change that is none of ours, such as an `ANALYZE` or
a temporary table, costs each backend its plans once. The answer holds for the whole database, so one look serves all clients that were already waiting. With no queue, or
behind a transaction's first statement, it costs a round trip, and gained little over dropping the plans of this short function.

We found no such cache for types, collations or text search objects. The last two are read from their small catalogs. Types are asked for by name, where a function names one of the database's own without a schema,
and that look is not shared.

Where a look proves nothing, the plans are dropped: behind the first statement under `REPEATABLE READ` or `SERIALIZABLE`, at a `FETCH`, ahead of a deferrable trigger or of a Bind
without its Execute, with `pg_catalog` late in the path, and for a type's name under a function's own path or role.

## The choice

The look leaves `wrong-name-changes-while-its-call-runs`: the namesake is committed after the request has arrived and before the function reaches it, as when the call waits for a migration's lock.
No look ahead can see that, and one behind comes after the commit. Dropping the plans at each change of client leaves no such window. It halves the queue's rate above, but a right answer comes first, and
it deletes most of the look. Only the look at relations remains, for the types that a function has compiled.

The look had a side effect: it took a lock, at which a backend hears of others' DDL. Without it, one play differed: a text search configuration that is hidden in the middle of a
transaction. That comes from the backend's cache of the catalog, which no reset clears, and not from a plan. A direct session that has ever used the name does the same, so it is a stated limit
(`limit-transaction-hears-of-a-namesake-at-its-next-lock`). Tables are not affected, since looking one up takes a lock.

On quiet cores, a prepared call of a function that selects a row and inserts one fell from 19,400 to 9,300 a second (500 clients, 32 backends, one run each). Planning the node's own check anew is about
40 µs of each. Two ways to win that back exactly were thought through, and not built: sharing only the plans of bodies that have no name which could be hidden, such as an `updated_at` trigger; and, for a lone call,
a look between the call and its commit that has it run again, as a flush does.

[steady-plans.md](steady-plans.md) has what was done instead.
