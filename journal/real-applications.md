# Five real applications

Through 0.2.0, queues and workflow engines ran at 0.1 to 0.3 of their rate through PgBouncer. The redesign was measured only by pgbench. The aim was 0.9.

## Method

PostgreSQL 18.6 had four cores, the node or one PgBouncer 1.26 two, and four processes of the application six, on a shared machine. The data was in memory, so commits were cheap
and merging could gain little. The node had default settings, and PgBouncer transaction mode and 32 backends. Each run began with a new database and a cold pooler.

| Application | A job | Connections |
|---|---|---|
| River 0.52 | `Insert`, and a worker that does nothing; it fetches every 5 ms | 64 |
| pg-boss 10.4 | `send`, `fetch` and `complete` | 64 |
| graphile-worker 0.17 | `addJob`, and a task that does nothing | 68 |
| DBOS 5.3 for TypeScript | A workflow of three steps | 64 |
| Temporal 1.31 with pgx | A workflow of one activity | About 60 |

Jobs were counted as sent, as done, and in the database. PgBouncer drops `LISTEN`, so graphile-worker's idle workers are not woken there, which spares the server their queries.

## What was slow

The first figures, of three alternating runs of 2 s after 3 s (Temporal: two, after 6 s):

| Application | Jobs a second: node, PgBouncer, direct | Over PgBouncer | Server's ms a job: node, PgBouncer |
|---|---|---|---|
| River | 3,502; 7,694; 7,664 | 0.42 to 0.46 | 1.1, 0.47 |
| pg-boss | 1,825; 1,776; 1,898 | 0.91 to 1.05 | 2.2, 2.2 |
| graphile-worker | 824; 1,890; 1,366 | 0.30 to 0.58 | 4.6, 1.5 |
| DBOS | 606; 597; 1,074 | 0.91 to 1.11 | 6.2, 5.1 |
| Temporal | 164; 220 | 0.74, 0.75 | 17, 12 |

We had expected owners and barriers. There was no owner, and only graphile-worker, whose function has `DO NOTHING`, needs many barriers. The counts of plans in `pg_stat_statements` showed the causes:

- **Every statement of River was planned anew.** A partial index calls an SQL function, so each change of client dropped the backend's plans. While such a function did not count, and with fewer backends, one run gave 0.85. That [gave wrong answers](bugs/inlined-function-in-a-shared-plan.md), and it counts again.
- **graphile-worker's `add_job` has branches,** so its plans [serve only their maker](new-names.md). A client now gets its last backend if that is idle, but 95% of calls still met another's plans.
  Dropping those also drops the plan of the prepared query that fetches jobs, and the node's own.
- **A cold backend fails its first checks,** and each failure drops its statements. After 8 s, 17% of the calls of Temporal's commonest statements were planned, against 1% through PgBouncer. After 14 s it was 1% for both.
- What remains is the check behind each transaction, and a node's higher cost for each message. DBOS has 14 transactions a job, and 2 of 3 samples of the node were in system calls.

DBOS's first figure flattered the node: with a warm-up of 3 s, PgBouncer had not reached its rate either. After 11 s the ratio was 0.70.

## Afterwards

Three alternating runs of 2 s after 7 s, on `ad1f806`. That build still shared the plans of functions without branches, which was then [withdrawn](steady-plans.md). Nor did it count River's function, so River's row no longer holds. Every count agreed, and there was no error.

| Application | Node | PgBouncer | Direct | Over PgBouncer | Server's ms a job: node, PgBouncer |
|---|---|---|---|---|---|
| River | 5,209, 6,318, 5,360 | 6,912, 8,040, 8,736 | 7,136, 8,890, 10,855 | **0.75** | 0.61, 0.44 |
| pg-boss | 1,708, 1,882, 2,212 | 1,840, 1,800, 1,738 | 1,885, 1,754, 1,706 | 1.05 | 2.1, 2.2 |
| graphile-worker | 1,239, 1,214, 1,264 | 1,338, 1,388, 1,511 | 1,298, 1,158, 1,058 | **0.87** | 2.9, 1.5 |
| DBOS | 523, 528, 488 | 674, 814, 805 | 853, 734, 826 | **0.65** | 6.3, 4.7 |
| Temporal | 103, 82, 69 | 84, 104, 81 | 88, 74, 85 | **0.85** | 19, 15 |

So four of five miss the aim. Two of those figures flatter the node. Through PgBouncer, graphile-worker left half of the server idle. And in this series Temporal ran at under half
of its earlier rate on every path, with CPU to spare, for no reason that we found; at the higher rate, one run had given 0.78.

Through the node, River and DBOS left the server 15 to 25% idle. For DBOS that is the [limit on busy backends](busy-backends.md), which counts a brief transaction while it waits for its client:
it did 584, 574 and 654 jobs a second, and with `busy-backends = 100` in turn 702, 718 and 768. River loses by that setting: 5,810, 6,778 and 4,299 by default, against 5,339, 5,118 and 2,780. So the default stays.
Those runs were after the withdrawal, and cost the server the same as before it. PgBouncer did 7,400, 5,136 and 3,962 beside them, on a machine that had become noisy.

On `dc05ea1c`, where River's function counts again, the same series gave:

| Application | Node | PgBouncer | Direct | Over PgBouncer | Server's ms a job: node, PgBouncer |
|---|---|---|---|---|---|
| River | 2,380, 3,735, 3,774 | 5,295, 6,816, 7,074 | 6,653, 7,222, 9,226 | **0.53** | 0.93, 0.48 |
| Temporal | 112, 158, 154 | 178, 138, 186 | 174, 190, 202 | **0.83** | 16, 12 |

## The last series

On `ba345c23`, by the same method. Every count agreed, and there was no error. The last column compares all jobs of a run, with its warm-up.

| Application | Node | PgBouncer | Direct | Over PgBouncer | For whole runs |
|---|---|---|---|---|---|
| River | 4,910, 4,382, 5,391 | 9,802, 8,568, 7,424 | 9,318, 11,298, 8,462 | **0.51** | 0.49, 0.45, 0.72 |
| pg-boss | 1,758, 2,218, 1,936 | 2,190, 2,105, 1,689 | 1,798, 1,738, 1,857 | 1.05 | 0.83, 1.04, 1.05 |
| graphile-worker | 1,350, 1,024, 1,002 | 774, 2,030, 2,010 | 1,272, 1,715, 1,311 | **0.50** | 0.91, 0.69, 0.52 |
| DBOS | 750, 657, 660 | 892, 861, 866 | 1,191, 759, 1,564 | **0.76** | 1.16, 0.98, 0.99 |
| Temporal | 184, 164, 170 | 167, 129, 140 | 210, 138, 118 | 1.21 | **0.83, 0.88, 0.86** |

Only pg-boss meets the aim. Temporal's 1.21 is no gain: PgBouncer's measured seconds were well below its mean. graphile-worker's ratio fell mostly because PgBouncer's runs were faster this time.

Samples of the server's stacks, from one run each through a node, show the limits:

| Share of the server's time | Parsing and planning | The check, with its planning and the wait for the next request |
|---|---|---|
| River | 39% | 21% |
| graphile-worker | 33% | 17% |
| DBOS | 45%, nearly all for its own statements | 14% |

So the first two cannot reach 0.9 while [a function's plans serve only their maker](steady-plans.md). Nothing further was tried for them.
For DBOS, [a higher limit on busy backends, or none](busy-backends.md#growth-by-the-wait-for-a-core), gained nothing this time, so the manual no longer advises it.

## With shared plans

After [the cheaper lease](cheaper-lease.md), with GORM and kine added. PostgreSQL 18 had two cores, a pooler one and the program one, while test suites kept the machine's load over 100.
That slows both poolers more than direct connections. The node had a budget of 100 backends, and PgBouncer 1.26 24. Three alternating runs of 3 s after 6 s; GORM's and kine's answers were compared, and the jobs only counted.

| Program, and a job | Node | PgBouncer | Direct | Server's ms a job: node, PgBouncer |
|---|---|---|---|---|
| River 0.53 | 1,056, 797, 1,000 | 1,013, 1,597, 1,365 | 2,539, 4,204, 2,180 | 1.1, 0.55 |
| graphile-worker | 639, 675, 637 | 1,006, 1,100, 1,015 | 952, 1,157, 1,224 | 2.3, 1.5 |
| DBOS | 161, 134, 150 | 127, 151, 128 | 336, 365, 256 | 6.5, 5.8 |
| GORM: two creates, a read with its children, an update | 611, 582, 725 | 458, 534, 1,037 | 1,331, 1,328, 1,631 | 1.2, 0.9 |
| kine 0.14: a create, an update and a read | 620, 580, 483 | 628, 922, 296 | 532, 711, 1,155 | 1.3 to 3.3, 1.6 to 6.7 |

River was the worst before that change, at 0.18 and 0.32 in two runs, and 2.1 ms a job. Half of its inserts dropped their backend's plans, and now under 1% do. One quieter run gave 0.87, and two later ones 0.42 and 0.83.
Beside its insert's 400 µs it still pays 105 for the guard, 43 for the check, and 46 and a round trip for a look ahead of each lease, since its index has compiled code.
graphile-worker has the same three. It also polls 1.4 to 2.5 times for each job, against 1.1 where its `LISTEN` is dropped.
kine's inserts and reads all merge. We take its swings to come from a prepared query whose plan was made on an empty table.

## Their own tests

River's main package passed its 730 tests on `385ae8a`. On `cbce7b8`, pg-boss 10.4.0 passed its 190, and PostgreSQL 19's regression tests differed from a direct run in the
[same six](probing-pass-through.md#real-software-with-default-settings) as before: `constraints`, `guc`, `plancache`, `prepare`, `rowtypes_alter` and `event_trigger_login`.

## What else was tried

All five went through `PAUSE`, `RESUME`, `UPGRADE` and `RELOAD` on ten backends with no error. Six workflows of Temporal's had not ended 3 s after that run's load, when the count was taken.
With a longer wait, a direct run's last workflows also took over 3 s, and every run's ended.

Their migrations gave the same schemas as directly, but slowly: one run each, on a busy machine.

| | River | pg-boss | graphile-worker | DBOS | Temporal | Its visibility store |
|---|---|---|---|---|---|---|
| Direct, s | 0.08 | 0.35 | 0.48 | 1.0 | 0.25 | 0.57 |
| Through a node | 0.41 | 0.79 | 1.4 | 6.8 | 2.3 | 4.2 |

Each DDL statement is followed by a sweep, which took the server about 6 ms in seven queries, none over a quarter. That was left. It grows with the catalog: PostgreSQL's regression suite took 8 minutes.
