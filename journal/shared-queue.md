# The queue that quiet tables share

**Problem.** With dozens of tables, most have a row or two in a flush. The flush paid a check, a lock and a test of the sequence for each. Those rows went as statements of their own, which have no guard,
so 1% of bad rows rolled back one flush in twelve, and the queue cut its batches for that. With 250 tenants each backend also had to stamp each table, at 0.5 ms.

All figures are the flush backends' CPU for a merged row, from `carpoolbench run --form application` with 1,000 clients and one node: PostgreSQL 18, all on four cores of a busy machine, one run of 6 s each. Runs of one build differ by a tenth.

| Change, each on top of the last | Seed 3, µs | Rolled back | Seeds 2 and 3, once reads were merged |
|---|---|---|---|
| None | 322 | 41 | 118; 150 |
| A second flush only for a full batch | 238 | 48 | 132; 143 |
| Checks and tests of sequences ahead of the rows are rare | 217 | 62 | |
| One bad row turns on three guards for all of the flush's tables | 194 | 57 | |
| A guarded table's only row goes over arrays | 204 | 28 | 105; 106 |

The first gains only while the server is crowded. It first counted every table as a fixed cost, and so ran 250 tenants, with a row each, one flush at a time. Only tables with several rows count now.
Arrays cost as much as the rollbacks that they save, and were kept for the tail.

## One look in place of each table's check

| Option | Verdict |
|---|---|
| Divide the tables among queues, each with a backend of its own | Judged on paper. The pool opens a backend only when none is idle, so the queues would take each other's |
| One statement that names all tables, with one stamp | Judged on paper. It is prepared again for each new table, and an `ANALYZE` of any costs a plan of the versions' query |
| Fail the flush if the backend has heard of any change | Each autovacuum would roll back a flush on each backend |
| **Ask whether it has heard of any, and compare the versions only then** | Chosen. A version that one backend has compared serves all that have heard nothing since |

For 48 tenants in a flush the look takes 450 µs, where their checks took 1,150. Half of that is the start of the versions' subplans, which seldom run. A second form without them was not built.
A look ahead of the rows needs a series of its own: its snapshot is older than what it hears, so it would swallow the news of a change that it has not seen.

The end-to-end test did not notice when the look was broken on purpose, probably since a pause gives it new backends. `TestNoLookPassesAChangedTable` does.

## Not built

A savepoint for each table would confine a bad row, but needs a block, a round trip after each error, and a transaction ID for each.
Cutting a batch by table was in the first trial. Batches were no longer cut once they stopped failing.

## All together

Seed 44 from its 10th to its 16th second, on the four busy cores, with the two builds in turns. The new one also has merged reads, shared plans and one flush for all zones.

| | Statements a second | The server's µs for each | p99, ms |
|---|---|---|---|
| 66b5a6c3 | 2,355; 2,337; 2,764 | 1,271; 1,190; 1,051 | 2,191; 2,556; 1,858 |
| New | 7,834; 8,562; 8,534 | 270; 247; 252 | 705; 623; 636 |

## At full size

An 8-core primary, three nodes and 4,000 clients, on a 32-core host that others were using: direct connections got two thirds of their usual rate. One run each, with all of the changes above, merged reads and shared plans. Every audit was clean.

| Load | Thousands a second, in its 2nd, 8th and 16th second | Direct | Times direct, at the end | Target |
|---|---|---|---|---|
| Application, seed 41 | 2.5, 19.0, 24.5 | 16.1 | 1.5 | 2, within 2 s: **missed** |
| Seed 42, whose busiest table does not merge | 4.2, 19.4, 23.0 | 18.7 | 1.2 | |
| Seed 43 | 4.1, 18.8, 24.2 | 19.3 | 1.3 | |
| Workers, seed 5 | | | 2.4 | 3.5: **missed** |
| 250 tenants that `SET` their path, on one node | 32.6, 33.5 | 24.0 | 1.25 | 2: **missed** |
| The same, with the path at login | 19.0, 28.0 | 24.0 | 1.2 | |

**What stops it.** A statement of the application costs the server 300 µs through the nodes, and 290 to 360 directly. On four cores, leases took 70% of that, for the seventh of the statements that are transactions or meet a trigger which reads `now()`.
Their checks and looks cost about as much as the statements. The first seconds go to 100 to 240 new backends, each of which reads its catalog and plans the node's queries.

The 250 tenants cost the server 129 µs a row against 286, and leave it half idle: each client waits for a flush of 48 rows. Two thirds of that flush is the statements over arrays, each for one row. A guarded statement for one row was not built.

## A row for each table

250 tenants, with one client each and 1% each of bad rows, reads and transactions. The server's CPU for a row, on four busy cores:

| | µs |
|---|---|
| The least: a prepared `INSERT .. VALUES`, 32 to a transaction, over 250 tables | 19; over 31 tables, 10 |
| The guarded statement over arrays in its place | 31; over 31 tables, 23. With scalars in place of `unnest`, 29 and 17 |
| A load of good inserts only, with the flush's look and commit | 58 |
| With the bad rows, which turn on guards and are replayed under their tenant's path | 89 |
| With the reads and transactions, each of which changes a backend's path | 114 |

So the statement is a quarter of the cost, and we were wrong to blame it. At full size the server was half idle, since each client waited for a flush of 47 rows.
The law for a batch's size took a flush's fixed cost for twenty rows. But a table's only row costs four times as much as one that shares a statement, so there it is five.

A quiet machine with 32 cores, PostgreSQL 18 on eight of them; three runs of 1.5 s, from the third second on.

| | Thousand rows a second | Rows a flush | The server's µs a row | p99, ms |
|---|---|---|---|---|
| Direct | 27.8, 25.3, 30.1 | | 243, 264, 224 | 24 to 28 |
| Before | 31.0, 31.4, 33.5 | 47 | 116, 116, 104 | 12 to 19 |
| **A fixed cost of five rows** | 46.4, 44.7, 49.6 | 26 | 128, 134, 119 | 9 to 10 |
| Eight lanes, each with its share of the tables and a backend that it prefers ([patch](lanes-of-tables.patch)) | 41.7, 42.0, 44.4 | 16 | 137, 138, 131 | 11 to 14 |
| Four lanes; twelve | 31 to 35; 40 to 43 | 33; 11 | 102 to 116; 147 to 157 | |

That is 1.65 to 1.77 times direct, so 2 is **missed.** The five was a constant in that run. The queue now derives it from the share of lone rows, which was not measured at full size.
The server is then 75% busy, and at 127 µs a row could give 2.3 times at most. Half of that is the 3% of requests that lease a backend.

**Lanes lost here, but win with more tables than a backend keeps statements for.** 2,000 tenants got 54,400 and 58,900 rows a second at 131 and 122 µs, against 19,300 at 383 in one run without.
95% of their flushes found their own backend. But the first plans then came after 2.4 and 2.8 s, not 1.1, and eight lanes of one flush each suit only one node and eight cores. They need a rule for their number.
