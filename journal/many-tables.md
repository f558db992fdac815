# Transactions on thousands of tables, beside DDL

**Problem.** `carpoolbench tenancy ddl` runs short transactions, each on one of 10,000 tenants' tables, while a table that nobody uses is made, altered or dropped five times a second.
It ran at 0.03 to 0.07 of direct connections. On the same four cores, with 2,000 tables, 66b5a6c3 cost the server 4,030 µs a transaction and this design's predecessor 2,710 *without* any DDL. So the cause was not only DDL:
each backend meets a new table in nearly each transaction, and [explaining that](first-uses.md) cost as much as the catalog is large.

## Where the time went

PostgreSQL 18, all on four cores of a busy machine; `pg_stat_statements` over three seconds. The limit is a direct connection, whose backend must load the table too: 650 µs of the server.

| The server's µs for a transaction | Before | After |
|---|---|---|
| The search for custom settings' names, which each sweep behind DDL repeats over the whole catalog | 3,700 | 0 |
| The stamp of all 10,000 schemas, behind each first use of one | 2,700 | 0 |
| Reading and verifying definitions, a query for each session | 880 | 200 |
| Sequences' values by a probe in PL/pgSQL, since a check that had read was not trusted for them | 620 | 0 |
| Marks, checks and looks | 290 | 220 |
| All, by the processes' own clocks | 7,070 to 8,680 | 1,420 |

Sessions waited 20 ms each for the one backend that reads definitions. The slowest 1% waited for a search of 160 to 340 ms.

## The changes

1. **One look-up serves the line.** Starting the query costs 500 µs, and a further key 46 to verify or 155 to read. Whoever has the turn takes along what those behind it want.
   That replaced a rule by which unlike sessions read side by side, and then queued for the same backend.
2. **A prepared statement witnesses the schemas.** The server analyses every prepared statement again after any change of a schema, and `timestamptz 'now'` shows when it did.
   It was once rejected since a change of the path does so too; this one runs under a path of its own. A schema's change then costs what a relation's does: proofs are verified again as they are used.
   A renaming takes no lock that a user of the schema would wait for, so a commit that is visible and not yet announced is found in the lock table.
3. **The same round trip begins the counts anew,** so the next transaction needs no mark.
4. **DDL on another table refutes no check.** See below.
5. **A backend loads all schemas** once its looks at the lock table, 150 to 250 µs each, have cost as much as that does: 45 ms for 10,000. It then reads only relations.
6. **Marks and explanations run under one path.** A change of tenant made the server analyse each of them again. With 5, the 250 tenants cost 107 µs a row against 127, in one run each; alone, 112 and 119 against 122 and 120.
7. **Look-ups stay prepared on a client's backend,** for nodes that have no spare one. With 12 healthy nodes that showed nothing; it is meant for a hundred that are overloaded, and was not measured there.

The first four were built and measured together; the table above has the share of each.

## Telling whose table has changed

Equal versions before and after miss a trigger that came, ran and went. So far only "no relation at all has changed" ruled that out, and each transaction under way at any DDL was swept.
But what a statement has run cannot be dropped until its transaction ends, and the drop makes the backend forget the table. So the node verifies the versions *after* the transaction, and then has the backend
open each of its tables. If that reads no columns, nothing has gone. It is a whitelist:

| Not so explained | Why |
|---|---|
| `ROLLBACK TO`, code that catches errors, a statement that the node sent twice, several transactions in one request | The lock is let go, and the table may be read again behind the drop |
| Partitions and parents | Each has a cache entry of its own |
| A name without a schema, unless its table is in the path's first | A namesake could come and go ahead of it |
| An item of `FROM` that is no known relation, as that of a `WITH` | Likewise. The proof takes many other words for possible relations, so it now marks those that stand where one must |
| A backend that has met extended statistics | Their drop does not wait for a transaction |
| A transaction that has also read functions or types | Their [explanation](first-uses.md) rests on no relation's having changed |

The table at the other end of a foreign key is opened too, since its test plans a query there. We had missed that, and a model that had not written this leaked a setting by it.
With the test of the tables switched off, a passing check, rule, index, statistics object, namesake and new name each leaked a setting in `otherddl_test.go`. Without the first line, a lock leaked.

| Judged on paper | Why not |
|---|---|
| Scan the catalogs for new rows after each DDL, and publish what has changed | 50 ms for each DDL and node, and blind to what has gone again |
| A watching backend with a prepared statement for each 64 tables, which the server outdates by table | It would spare the verifying too. But it needs a backend of its own, and 50 MB there |
| Such a statement ahead of each of the client's | No argument from locks, but hidden messages inside clients' transactions |
| Compare only the rows of the schemas that the proofs name | A function can load another schema's table by a computed name, and a later transaction then reads nothing |

**A wrong guess:** that a witness needs no planting. A sweep drops prepared statements, so the next explanation found it new, and was swept again, for as long as DDL came. The mark now plants it, once a backend has needed it.

## At full size, and the miss

A quiet machine with 32 cores, PostgreSQL 18 on eight of them, 64 clients; from the 8th to the 11th second, with changes 1 to 6. The audits' verdicts were not kept.

| Three runs | Transactions a second | The server's µs for each | Typical and slowest 1%, ms |
|---|---|---|---|
| Direct | 10,500; 10,800; 11,500 | 705; 684; 640 | 5.4; 14 |
| Through a node | 2,692; 3,058; 2,689 | 1,764; 1,562; 1,694 | 23; 50 |

That is 0.23 to 0.28 of direct, where it was 0.03 to 0.05. The target of 0.6 is **missed.** With the first four changes alone, one earlier run gave 0.30, on a host where direct connections got 7,300, and 0.42 with no DDL.
So 5 and 6, and further turns for a long line of look-ups, showed no gain here.

**What stops it.** The server is 60% busy, so the clients wait: a transaction has its own three or four round trips, and then up to four of ours, for the verifying, the mark, the explanation and the witness.
DDL comes more often than a table is used, so nearly each transaction must have its table verified, and each DDL sends all that are under way through a second look-up.
Even with no waiting, the server's cost bounds the ratio at 0.43. The watching backend above would remove the verifying, and an explanation that shares the check's write would remove a round trip.
That was left out because it sets the path, which must not happen in a block that has not ended after all.
