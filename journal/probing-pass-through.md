# Probing the new pass-through

The [proof](proof.md), [the check](the-check.md) and [kept plans](kept-plans.md) replaced a reset after every transaction. Their own tests were written from their rules.
So a model that had written none of that code read it, and then compared it with a direct connection and with 0.1.0 (26056ac).

## What was tried

| Probe | Size | Servers | Result |
|---|---|---|---|
| Ways to reach a function that makes settings and takes a lock: operators, casts, domains, rules, partitions, templates, keywords as names, temporary objects | 167 | 18, 19 | 6 leaked; none on the last run |
| Two clients that alternate on kept statements and plans: roles, definers, zones, paths, records, DDL, `GRANT`, policies | 125 | Each on 15 or 18 | Most of the finds below |
| Seeded scripts of three clients: draws, `lastval()`, settings, savepoints and chains, as queries, unnamed and named statements and pipelines. Some had owners, temporary tables, forced moves or three kept statements | 21 seeds of 500 steps | 18, 19 | No difference in rows, tags or errors |
| Functions and triggers replaced under six busy clients | 17,892 statements, 116 changes | 18 | No setting or `lastval()` lost or leaked |
| Commits at a low level, judged by the flushed position with the WAL writer slowed | 24 forms, 3 ways to set it | 18 | One find |

An earlier form of the seeded scripts also compared the order of messages. It showed that a division by zero can come at the Bind where directly it comes at the Execute, since the plan is custom and not generic. That was left.

## What it found

Eighteen cases, of which 0.1.0 has four. Fifteen are fixed, and in `test/known/fixed`.

| Cause | Cases |
|---|---|
| A function's plan was made under one role or zone and served another: under a definer, a `SET` clause or a cascade; after a role that was taken back, only possible, only bound or already ended; behind a `LOCK` or `ROLLBACK`; at a `FETCH` | 6 |
| A plan held the type of another client's record, or a folded threshold | 3 |
| A plan missed a new table earlier in the path: at a first call, after `DISCARD PLANS`, in a branch | 3, of which the last is open |
| The proof missed code: a branch taken for dead after an append to a NULL array, a child table's checks, a reloaded path, a Parse alone | 3 |
| A procedure committed at a low level and then failed, with no barrier | 1 |
| An owner keeps an earlier `lastval()` after unproved code has discarded it | 1, open |
| On a pinned backend, an `EXECUTE` that DDL has broken gives another position with its error | 1, open |

No probe fooled the check's counts, and no kept statement gave an old type, column, right or policy. The weak part was the plans of functions.
Each of three rounds found leaks there, many beside the last round's fix, since the rule listed what spoils a plan. It now lists the transactions whose plans may stay.
The one round after that change found one more case, which is fixed; no later round was run. Look there first.

The open branch has no cheap cure: the server does not tell which of a function's statements it has planned, and a new table invalidates no plan. It lasts a minute at most, and needs DDL that does not pass through the same node.

## A wrong start

The first run of the first probe found no leak, and was worthless. A backend's first run of anything reads the catalog, which refutes the check, and the sweep that follows hides any gap.
A probe must repeat its statement about eight times, with the harmful call already planned and switched on only by a row. A plan is likewise kept only from about the fourth call.

## Real software, with default settings

| Software | Result |
|---|---|
| pg-boss 10.4.2 | Its install made owners of two pooled connections. Fixed |
| graphile-worker 0.17.3; the migrations of Django, Rails, SQLAlchemy, Knex and Sequelize; `pgbench -i`; `pg_dump` and `pg_restore`, also parallel | No owner and no error |
| Three dozen describe commands of psql | The same as direct, but `\dconfig` lists the backend's keepalive settings |
| `set_config` with names taken from JSON, as a gateway may send its claims; `crosstab`; `ts_stat`; `set_limit` | Owners, as designed. The first cannot be vouched for when it stands in the client's own text |

A query of the catalog, such as a driver's look-up of a type, refutes the check each time and costs a sweep.

| Suite, one run each | Now | 91fca2a |
|---|---|---|
| River 0.52.0, root package, on 18 | 730 of 730 | 730 of 730 |
| pg-boss 10.1.5, on 18, without its test of an unknown host | 179 of 179 | 179 of 179 |
| PostgreSQL 19's regression tests | 236 of 243 | 235 of 243 |

Neither of the first two made an owner. Both builds differ in `constraints`, `guc`, `plancache`, `prepare`, `rowtypes_alter` and `event_trigger_login`.
Only 91fca2a differs in `sequence` and `stats`, and only this build in `functional_deps`, by the position of an error. The suites ran before the last few fixes.
