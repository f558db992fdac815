# Merging under DDL that never pauses

## Problem

Two CI failures had one cause: a catalog query of the proxy's own met concurrent DDL, and a client saw the result. So a model that had not written
the merging code read it for that, and ran a throw-away stress test. It made about 110 runs of 15 to 40 s, on PostgreSQL 15 and 18 and an overloaded machine.
Each had 240 clients in four protocol modes, beside one of nine mixes of DDL that fails no direct insert. Any error counted that 48 direct connections did not get too.

No run lost or doubled a row, gave a wrong value or left a row uncertain.

## Found

| Fault | How | Answer |
|---|---|---|
| The node crashed when a column and its type were dropped during a study | By reading, after five mixes had missed it; then in 2 runs of 2 | A plan first checks that its facts fit together |
| Rows waited 14 to 30 s, and some got 53000 | Stress | Below |
| A login with a short `lock_timeout` got 55P03 while `pg_depend` was locked | A test | The proxy's queries set it aside |
| Dropping a schema on a role's search path gave 3F000, which the node took for an outage | One line in a log; which query failed is inferred | They set the path aside too |
| One passing error in a routine study stopped a form's merging for a minute | By reading | A first refusal lasts a second |

Two leads were false, since direct connections get the same: 42501 from an added `bigserial`, and deadlocks with the dropping of a partitioned table's trigger.

## Rows that never get through

A study and a flush each take several round trips, and begin again if DDL comes between them. We had assumed that DDL is rare, so that trying again is enough.
But a job that creates partitions leaves no gap that long, while a direct insert needs only an instant. Now a row is replayed alone after eight such setbacks,
or three spoilt studies. One change causes two or three setbacks, so an ordinary migration sends no batch to the replays. The worst wait fell to 2.5 s.

## What is left

- Exclusive locks of 300 ms with no gap between them gave 61 refusals in one run. Parked rows do not queue for the lock, so they can miss every turn. [They do since](bugs/hang-crowd-starves-behind-exclusive-locks-that-leave-no-gap.md).
- With 16 stress runs at once on that machine, the worst waits were still 15 to 39 s, and five rows got 53000.
- `ALTER ROLE SET`, 20 times a second on one role, retires each new backend before its first use. That is the likely cause of 38 refusals in one run.
- By reading, a catalog that is locked for twice `connect-timeout` refuses logins that are not cached, and a panic in a study still ends the node.
