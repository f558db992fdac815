# Telling a first use from DDL

## The problem

[The check](the-check.md) sees that a backend has read a definition, but not why. With a schema for each tenant, or a trigger on each partition, 60 of 60 transactions
were refuted. A pass must still rule out a definition that came and went within the transaction.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Have a new backend read all schemas ahead | It does nothing for triggers, which are compiled for each table |
| Verify only the transaction's functions and types afterwards | It misses an overload that has come and gone |
| Stamp a prepared statement, which any change of a schema outdates | So does each change of the search path |
| **Show that no schema, function or type has changed since the backend last looked** | Chosen |

## Why that is enough

A hash of each row's OID and `xmin` shows any change of a row that is there before or after, even one that was undone. That leaves rows which were made and dropped in between.

| Such a row | Shows because |
|---|---|
| A function | A backend forgets all its lists of namesakes when any function changes (`CatCacheInvalidate`), and then scans again for a name that only the node asks for |
| A range or base type | It comes with functions |
| A composite type | It is a relation |
| A domain's check | A backend forgets all domains' checks when any constraint changes (`TypeCacheConstrCallback`), and then scans again for those of the five built-in domains |
| A domain with no check of its own | It is found only by its name. That refutes, unless just one domain was read and it has a check |
| An enum | It runs code only by an operator, which shows as a function does, or by a cast, whose reads still refute |
| A schema | What was in it has been made or moved |

The lists alone would not do: a commit is visible just before other backends hear of it, and no lock covers a function.
A function that is made and dropped by two commits that both stall there [shows by the drop's lock](bugs/stalled-commits-hid-a-function.md).

The built-in domains are not the node's alone. A transaction that reads them all behind the change would hide it. But it has then read six domains, so only five are explained.

With the comparison switched off, the test's changed body, overload and swapped schema each leaked a setting. So did its hidden check without the bound of five, and its namesake without the rule on names.

## A backend's first transaction

That was always refuted: the backend had no earlier stamp, and any comparison reads an operator. The sweep, the scrub and the second mark cost the server about 7 ms, and the client up to ten round trips. [Roles that take turns](many-roles.md) paid that at each.
Now the first mark takes a stamp, and operators are stamped and witnessed as functions are. The proofs are verified behind that stamp, so the mark comes ahead of the look-up.
One stamp for all of a node's backends would have spared a scan, but a catalog can return to an earlier stamp, and a new backend has no witness of that. A cast that is read still refutes.

## Numbers

One run each, on PostgreSQL 18 and four cores of a busy machine. The figures before are the finders'.

| Load | Directly | Before | Now |
|---|---|---|---|
| Reads over 2,000 schemas, after 15 s | 13,409 a second | 200 to 600 | 5,000 |
| A first insert into each of 4,000 partitions with a trigger | 0.6 ms | about 100 times that | 3.3 ms |

## What it costs, and what remains

Each such first use takes a round trip that scans `pg_namespace`, and `pg_proc`, `pg_type` or `pg_constraint` and the lock table if those were read. A catalog of over 16 MiB is not scanned, and the check is refuted as before.
So it is after a first use of several domains beside a type's name. Over five at once [need more witnesses](bugs/first-use-of-a-domain-refuted-the-check.md). No sign was found of a cast that has come and gone.
