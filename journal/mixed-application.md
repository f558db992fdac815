# A mixed application, and the workers

`carpoolbench run --form application` has 36 tables, nine with triggers, 28% reads and 7% transactions. It ran at 0.74 to 0.89 of direct connections.
The targets are 2 times, a warm-up of 2 s, and 3.5 times for the workers.

**Method.** A library in the server samples each backend's CPU 250 times a second, and notes the running statement and whether it is being planned. PostgreSQL 18 had 8 cores,
with three nodes and 4,000 clients. Other work kept the machine's load at 30 to 100, so trust the shares more than the rates.

## Where the time went

Seed 41, from its 18th second: 23,000 statements a second, at 343 µs of the primary each. The typical one took 132 ms, and the slowest 1% over 700. The primary's cores were 98% busy,
so the clients waited for its CPU. Its backends also waited for pages and for the log's locks, behind holders that had lost their core.

| The primary's CPU | At first | Once triggers served all zones |
|---|---|---|
| Leases: the clients' writes, commits and protocol | 26% | 30% |
| Leases: checks, looks, look-ups and settings | 26% | 25% |
| Leases: reads | 2% | 7% |
| Flushes: rows | 15% | 21% |
| Flushes: checks and versions of tables | 17% | 4% |
| Flushes: commits, protocol and other statements | 14% | 13% |
| µs a statement | 343 | 158, on a quieter machine |

**The limit** is about 75 µs, or 3.5 times direct connections' 230 to 290. We counted what cannot be shared at its direct cost: 7% transactions at 300 µs, and 10% rows under `now()` at 200.
To that come 28% reads at 15, and 55% merged rows at 50, which is what wide rows with triggers and up to eight indexes cost over arrays.

## What was built

| Change | Gain by itself |
|---|---|
| [Triggers share a flush among zones](triggers-for-all-zones.md) | Flushes fell from 158 to 60 µs a statement, but on a quieter machine. Their checks fell from 17 to 4% of the primary, and were planned 7 times a second, not 900 |
| [Rows under `now()` go solo](solo-rows.md) | Alone, 1.9 times their rate, for two thirds of the server's CPU |
| Custom plans only for the tables that need them; neighbouring settings in one statement | Not timed by themselves |
| A trigger that calls `pg_notify` keeps its plans. Its name had been taken for a type's | Not timed |
| [A guarded statement for one row](guarded-statement-for-one-row.patch), in place of arrays | None. Inserts took 17.5 and 17.6% against 16.7 and 16.5. For 250 tenants one took 52 and 49 µs against 53 and 64. Not kept |
| [A busy server sets no table apart](slow-by-the-servers-delay.patch) | None. Thirty queues of one to five rows became one of 93 rows in 22 tables, at 168 µs a statement against 171. Not kept |
| That, with the shared queue in three or six by table | None: flushes cost 0.63, 0.53, 0.65 and 0.85 of the leases, against 0.60 and 0.69. Not kept |

The last three failed for one reason. A quiet table brings about four rows to a flush however it is queued, and its first row pays for the executor's start and its indexes, on cold caches. The shape of the statement hardly matters.

## At full size

`800e7e40` and `b0f3b7db` took turns on a quiet machine with 32 cores, once for each of three new seeds. The second also has the cheaper leases and studies of that time. Every audit was clean.
Rates are the mean of the 11th to 14th second, and the rest is of the 14th.

| Seeds 51, 52, 53 | Before | After | Target |
|---|---|---|---|
| Thousand statements a second | 13.1; 24.2; 20.9 | 22.8; 37.3; 28.7 | |
| Times 64 direct connections | 0.62; 0.91; 0.89 | 1.07; 1.36; 1.20 | 2: **missed** |
| The primary's µs for each | 702; 309; 378 | 345; 211; 269 | Directly 319; 245; 293 |
| The typical statement, ms | 261; 135; 152 | 76; 74; 62 | |
| The slowest 1%, s | 1.7; 0.6; 0.7 | **2.5; 1.7; 2.6** | |
| The first second with 80% of that rate | 5; 8; 6 | 5; 5; 3 | 2: **missed** |
| The workers, times direct, for 3 s | 3.22; 2.86; 2.58 | 3.19; 3.22; 2.68 | 3.5: **missed** |

**What stops it** is the primary's CPU, which is 96 to 98% busy at three to four times the limit. A quiet table's few rows and a cold lease each cost about what a direct statement does.

**The tail got worse.** We take that to be the solo rows, but did not trace it on that machine. On a busy one they were parked for 520 to 780 ms while the others were for 35.
A backlog makes their commits no larger, and a queue starts few flights while requests wait for a core. So new rows now pass through once others have waited 100 ms.
By itself, on seed 731, that took the multiple from 1.05, 1.06 and 0.72 to 1.23, 1.22 and 1.28, and the p99 from 1.2-2.7 s to 1.0. The median rose from 47 to 63 ms. The changed build always ran second. No test covers the rule.

## Warming up

In its first 4 s the primary spent 30 s of CPU on statements that are later worth 11.

| The other 19 s | |
|---|---|
| Leases' first uses: 620 sweeps and 1,470 look-ups, on a hundred new backends | 8 |
| Studies, of which half is planning their queries on yet another backend | 4 |
| Flush backends' first uses: plans, stamps and catalog caches | 4 |
| Logins, and the first plans of the clients' own statements | 3 |

Eight cores need 2.4 s for that alone, so 2 s is out of reach until each part shrinks. All but the studies grow with backends times tables.
A budget of 24 for each node was worse, at 24,000 a second against 37,000: zones then met on the same backends. The two designs for the shared queue above also kept quiet tables to fewer backends, and did not shorten the warm-up.

## The workers

Seed 5 cost the primary 898 µs a task, against 1,714 directly. Leases had 72% of that, nearly all for the task's last transaction, and flushes 28%.
That transaction takes four round trips and a commit, and its own statements, commit and protocol were 51%, or 450 µs. With 200 for its merged writes, that seed's limit is about 2.6 times by CPU. Seeds with more appends for each task have a higher one.
An open transaction cannot merge, so only cheaper leases can help. [Two designs for them](slower-transactions.md#the-workers) gained little.
