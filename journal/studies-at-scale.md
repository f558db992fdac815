# Studies at scale

**Problem.** The [wider seeds](drawn-workloads.md#wider-seeds) gave an application 1,300 forms, by tables, `RETURNING` lists, drivers and zones. After 30 s only a third of its rows merged, at a tenth of the direct rate.
With 250 tenants some rows waited for 8 s. The server's CPU for each statement (`log_statement_stats`) and the node's stacks showed five causes.

| Cause | Change |
|---|---|
| Each study waited behind flushes for any backend, which then planned the query of a table's facts: 3 to 9 ms on average, against 2 to run it | A study hands its backend to the next, for up to 100 ms |
| Forms of one table ran side by side, and each proved its functions and read its version | They follow each other, and share that. The version is left to the first check, which compares it anyway |
| A refused form was studied afresh after 1, 2, 4 and 8 s | It takes what another form has read since its own verdict ran out |
| The allowance counted a study's time, which on a crowded server is its wait for a core | A study counts for 3 ms at most, and more with partitions. The allowance is four times as large, and a long line runs eight at a time |
| After a second a row ran alone. On a new node that took a login and a proof, for which sessions queue while they hold their backends | It waits on while the line moves, and so does a Parse. With a bound of 4 s, 2,000 tenants left the line for a longer one. Sessions whose proofs differ now read up to eight at a time |

Each figure is of one run, on four cores of a busy machine, with PostgreSQL 18.

| Load | Before | After | With |
|---|---|---|---|
| The application, seed 3: rows that merge in its tenth second | 30% | 74% | The first four changes, with a smaller allowance, before zones shared a study |
| 250 tenants: the longest wait | 6.0 s | 1.3 s | The rest, and [the look](shared-queue.md#one-look-in-place-of-each-tables-check) |

On an 8-core primary, in one run each, the longest wait on a new node was then 0.4 s for 250 tenants, 4.4 s for 2,000, and 2.6 s for 3,000 tables. The target is 2 s.

## Thousands of like tenants

2,000 tenants on a new node, on four busy cores; the time of the server's statements in the first six seconds, and the node's profile. The least that a tenant needs is its facts, 0.38 ms, and one backend's loading and preparing of its table, about 0.7 ms:
0.3 s for all on eight cores.

| For each tenant that got its plan, ms | |
|---|---|
| Its table's facts. Of the 0.95 that they need on a quiet core, 0.57 is the start of the query | 2.9 |
| Four more round trips, three of them to parse its statements | Not counted by the server |
| The node's decoding and planning | 1.3 |
| Its first check | 0.5 |
| The flushes of tenants that have a plan, on ever other backends, each of which loads and prepares each table | 2.4 |

The slowest were the last in line, behind the tenth row of the first.

| Design | Longest wait, s, on the busy cores | |
|---|---|---|
| Before | 14 to 16 | |
| **Facts of 24 tables in one query; like tables share what the server has parsed** | 6.5 to 8.4 | Chosen. The machine was a little less busy |
| And a row passes through after a second, now that [proofs are cheap](many-tables.md) | 7.7, at a quarter of the rate | Passing through alone had 4.3. Each lease changes its backend's path, and took the cores from the studies |
| **And the shared queue flies one flush at a time while 64 forms wait for their first plan** | 3.6; with two flushes 4.4; with no bound 6.9 | Chosen |
| A digest that shows two tables to be alike, and then the first one's facts with other OIDs | Judged on paper | It must read the same catalogs, and stay as complete as the facts' query. Reading many tables by that query is exact as it stands |

Each table's own facts are still read, and its plan is built from them. Only the server's descriptions are shared, between tables whose columns, defaults, keys and rights are equal and that have no policy or rule.
Those must belong to the facts of the table that they came from, which no other table's check would show. So its version is read again before they are offered.
What names stand for is shared too, with the condition that each flush tests.

A quiet machine with 32 cores, PostgreSQL 18 on eight of them; three runs of four seconds from the first request. Passing through ran once.

| | Longest wait, s | Thousands a second | Passing through |
|---|---|---|---|
| 2,000 tenants | 1.27, 1.18, 1.20 | 9.9, 10.3, 10.6 | 1.72 s; 3.1 |
| With four flushes at a time | 1.91, 1.42, 1.40 | 6.2, 10.0, 10.5 | |
| 3,000 tables | 0.84, 0.73, 0.88 | 6.1, 7.3, 6.1 | 0.74 s; 4.2 |

The target is met. In their first second the tenants got 770 to 1,100 rows through, and 990 by passing through.
A row still costs the server 630 to 1,060 µs in those seconds, since each backend keeps statements for some 750 tables, and past that prepares one for most rows.
