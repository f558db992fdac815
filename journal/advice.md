# Estimating the gain before adopting

Nothing told a user beforehand whether the proxy would help, and for some applications it costs. `explain` judged one statement at a time.

## What decides

`advise` hands each statement's text to `Engine.Explain` and to the sessions' proof. A quicker analyser of its own would go wrong whenever the rules for merging changed.

`pg_stat_statements` damages texts in two ways. It turns `interval '1 day'` into `interval $1`, which is not SQL, so that is turned back into a cast.
And it hides values, so the first version said that every `set_config($1, $2, $3)` would keep a backend. Such statements now have a list of their own.
One that the server cannot parse is "not judged", never "does not merge".

## Transactions

The statistics do not say whether a statement ran in a transaction, and that decides everything.

| Option | Verdict |
|---|---|
| Count `BEGIN`s | It settles only the case of none. With as many as inserts, the range is 0.4 to over 1 |
| Guess the inserts for each transaction | A narrow range with nothing behind it |
| **Also sample `pg_stat_activity`** | An idle session shows its last statement's `query_id`, and whether that has left a transaction open. What is never seen keeps the wide range |

## The model, and its check

A statement costs its execution time, 50 µs for the call and 150 µs for a commit that has written. What merges gets 2.5 to 8 times cheaper, but keeps a quarter to all
of its execution time. The rest runs at 0.4 to 0.9 of its direct rate. These were set from earlier figures before the runs below, and not changed after.

PostgreSQL 18 had two cores and `fsync` on, the node six and pgbench four. `advise` ran 2 s into a load of 32 direct clients. Direct runs took 2 s. The proxied rate is of seconds 3 to 9, with 1,000 clients.
Statements were prepared, but for the last load. Each was run once.

| Load | Direct, 32 | Direct, 64 | Proxied | Ratio | Estimate |
|---|---|---|---|---|---|
| Insert with `RETURNING`, two indexes | 18,516 | 13,676 | 133,841 | 7.2 | 2.5 to 8.0 |
| Half that, half reads by key | 18,584 | 13,925 | 46,663 | 2.5 | 1.1 to 2.7 |
| 5% that | 41,865 | 30,718 | 31,553 | 0.75 | 0.5 to 1.1 |
| `BEGIN`, that insert, `COMMIT` | 7,650 | 6,105 | 6,166 | 0.81 | 0.4 to 0.9 |
| TPC-B at scale 10 | 4,707 | 3,736 | 3,211 | 0.68 | 0.4 to 0.9 |
| Upsert over a million keys | 16,917 | 12,595 | 96,704 | 5.7 | 2.5 to 8.0 |
| 400 bytes, a random UUID and three more indexes | 11,087 | 9,117 | 59,414 | 5.4 | 2.5 to 8.0 |
| 80% upserts, 10% reads, 10% transactions | 9,212 | 7,922 | 29,061 | 3.2 | 1.4 to 3.8 |

All eight fell inside, most in the upper half. That is the easy case: tables were small, no row was bad, and the node had three times the server's cores. Fewer than 32 direct connections
were not tried, and may be faster on two cores. The ranges are wide, up to a factor of 3.2, so the check shows little more than that the verdict is right.

The last load first ran with prepared statements, and stalled for 30 s. All 75 backends were idle in transactions, whose pgbench threads were blocked in another client's Parse.

## Real applications, and more that merges

`advise` was then run beside [four real applications](real-applications.md). Its verdicts were right, but for the wrong reasons in two:

- **It never saw River's insert.** It took any statement that names `pg_catalog` for its own, and sqlc writes that in casts. An application of sqlc that would gain could have been told that it would not.
  Now only a statement that writes nothing, and names that schema outside a cast, is left out.
- **It could not read DBOS's writes.** The statistics turn `EXTRACT(EPOCH FROM now())` into `EXTRACT($6 FROM now())`. That is now tried as `date_part`.

pg-boss ran at 0.89 to 1.01 of its direct rate, since its statements are long. So the upper end for work that passes through is now 1.0. Nothing else in the model was changed before or after these runs,
which had PostgreSQL on three cores, the node on five and pgbench on four. Direct runs took 2 s, beside `advise`; the proxied rate is of seconds 2 to 5.

| Load | Direct, 48 | Proxied | Ratio | Estimate |
|---|---|---|---|---|
| Insert with `RETURNING`, two indexes | 22,924 | 161,704 | 7.1 | 2.1 to 8.0 |
| Half that, half reads by key | 25,613 | 83,309 | 3.3 | 1.2 to 3.7 |
| Update of one of 200,000 rows | 16,124 | 85,157 | 5.3 | 2.5 to 8.0 |
| Eight rows in one `VALUES` | 9,967 | 46,175 | **4.6** | 1.1 to 4.4 |
| Insert with a trigger that logs | 14,100 | 120,973 | **8.6** | 1.7 to 6.8 |
| Call of a function that inserts | 24,195 | 97,442 | 4.0 | 2.1 to 8.0 |
| Read by key | 77,672 | 69,323 | 0.89 | 0.4 to 1.0 |
| `BEGIN`, an insert, `COMMIT` | 10,085 | 8,166 | 0.81 | 0.4 to 1.0 |

Two were above their range, and none below.

## Once more, with look-ups and units

The cores were the same, and the model unchanged. Direct runs took 3 s; the proxied rate is of seconds 2 to 6. Each load ran once, on a busy machine.

| Load | Direct, 32 | Proxied | Ratio | Estimate |
|---|---|---|---|---|
| Insert with `RETURNING`, two indexes | 18,104 | 146,354 | **8.1** | 2.5 to 8.0 |
| That and a read by key, in turn | 15,881 | 36,146 | 2.3 | 1.2 to 3.4 |
| Update of one of 200,000 rows | 14,540 | 90,786 | 6.2 | 2.5 to 7.9 |
| Eight rows in one `VALUES` | 13,557 | 37,819 | 2.8 | 1.3 to 5.1 |
| Two inserts under one Sync | 13,188 | 113,897 | **8.6** | 2.4 to 8.0 |
| Insert with a trigger that logs | 14,368 | 104,341 | 7.3 | 2.2 to 8.0 |
| Insert with a look-up | 14,347 | 113,801 | 7.9 | 2.5 to 7.9 |
| Call of a function that inserts | 18,516 | 184,960 | **10.0** | 2.5 to 8.0 |
| Read by key | 78,142 | 58,733 | 0.75 | 0.4 to 1.0 |
| `BEGIN`, an insert, `COMMIT` | 12,224 | 7,451 | 0.61 | 0.4 to 1.0 |

Every verdict was right. Three gained more than their range, and again none less. The cap of 8 stays: these rows are narrower than real ones, and too high a promise does more harm than too low a one.

## A model with measured prices

The first model overestimated three of six real programs. It had no price for planning, triggers or roles, and it took the statistics' time for CPU.
On a saturated server that time is mostly waiting: an insert whose quickest run took 11 µs had a mean of 84.

| Question | Options | Chosen |
|---|---|---|
| A statement's own CPU | Its mean time; the share of samples without a wait event, which misses the queue for a core; what no wait inflates | The last: its quickest run, its pages and its records of WAL. The mean is only a bound |
| Whether it is planned each time | `EXPLAIN` as its role, which tells the cost but not how often; `track_planning`; literals in `pg_stat_activity` | The last two. A statement with parameters may be either, which widens the range |
| A statement seen in and outside transactions | The whole range, as before; the share of the samples | The samples give the least, since sessions wait longer between transactions. The count of `BEGIN` gives the most |
| The prices | One load for each, solved by hand; a fit over many loads | A fit, since mixed loads cost more than their parts. `carpoolbench advice` runs and fits them |
| A role that cannot log in | `SET ROLE` from a superuser, whose rights that role's functions could take back; any role of which the login is a member; a flag | `--role`, and never for a superuser. The application's own login runs that risk already |

The prices were fitted to 48 loads: ten drawn kinds with seeds 1 to 4, and 18 that each bring out one price. PostgreSQL 18 had two cores of a quiet machine, the node four and the load four, with 24 direct clients or 600.
There the gains in CPU and in rate agreed to within a quarter. The statistics, and the gains of the three `application` loads, came from a busy machine.

What went wrong on the way:

- **A fit on four shared cores was useless for rates.** The node and the load took the server's cores, so reads that cost it a quarter gained nothing.
- **The tests of deferred foreign keys counted as clients' writes that pass through.** They run at the commit, where the extension takes them for the top level. That halved two estimates.
- **With the size of a batch free, the fit ran away:** a table's price rose to 0.3 s and a batch to 90,000 rows, since only their ratio shows. The size is now a constant.
- **The real programs have 64 connections,** where the range assumed hundreds. Their batches are small, and their reads hardly merge. The report now has a second line for the clients that it sees.
- **A new node is far below the range.** The mix of 36 tables ran at 0.24 to 0.47 of direct after 3 s on two cores, and at 0.9 to 1.3 after 15 s. The range is for a warm node.
- A role that does not inherit, like PostgREST's, saw no other role's statements although it had `pg_read_all_stats`.

## How often it holds

The prices were then frozen, and tried on seeds 41 to 44, on the quiet machine, without `track_planning`, and on a build that was an hour newer. Each load ran once, for 2 s after a warm-up of 3 s, or 12 s for `application`.

| Load, 600 clients | Ranges' ends | Gain in the server's CPU | Held |
|---|---|---|---|
| Drawn tables, and histories | 1.3-3.1 to 4.6-9.2 | 2.5 to 6.4 | 8 of 8 |
| Reads by key, in three protocols | 2.0-4.5 to 9.0-13.1 | 3.3 to 8.7 | 12 of 12 |
| An API | 2.3 to 8.3-9.0 | 4.1 to 5.1 | 4 of 4 |
| An ORM | 0.6-0.9 to 2.3-3.4 | 1.2 to 1.6 | 4 of 4 |
| Workers | 1.2-1.6 to 3.4-4.5 | 1.9 to 2.8 | 4 of 4 |
| A gateway | 0.3 to 0.8 | 0.46 to 0.59 | 4 of 4 |
| 36 tables | 0.6-0.8 to 2.4-3.3 | 0.70 to 1.07 | 2 of 3; the miss is by under 0.01. A fourth ran out of time |

All 39 held the gain in rate. The ends are typically a factor of three apart, or nearly five for reads with parameters, which may be prepared or not. The mix of 36 tables is always near the lower end.

On the final build, with seeds 951 to 953, it held 26 of 30 in CPU and 27 in rate. So that is just short of nine in ten. Two loads gained more than their ranges.
The mix of 36 tables gained 0.31, 0.56 and 0.65 in CPU, under lower ends of 0.74, 0.68 and 0.55. After a warm-up of only 4 s it had gained 0.26, 0.43 and 0.60, so a cold node is not the main cause.
That is below the 0.70 to 1.07 above. We did not run both builds on the same seeds, so we do not know whether the seeds or the node's changes since are to blame.

**The line for fewer clients failed its test.** With 64 clients it held 4 of 9: I had guessed that reads need 200 clients to merge, and five loads of reads gained 1.25 to 6.4 where it foretold none.
A rule that allowed for either held all of seven loads, with ranges such as 0.25 to 8. It now goes by the clients that are at a read. That was set after these runs.
On four busy cores its last form but one held 5 of 7. On the final build and the new seed 945, with 64 clients, it held the gain in CPU for 9 of 10 and that in rate for 6. Each miss was an overestimate.

Five real programs ran twice each, with their own 32 to 65 connections, on a busy machine. They were not fitted to, but an earlier run of them had shown that the clients must be counted.

| Program | Range | Gain in the server's CPU |
|---|---|---|
| River 0.53 | 0.42 to 1 | **0.41**, 0.55 |
| GORM 1.31 | 0.4 to 1 | 0.63, 0.63 |
| graphile-worker 0.17 | 0.4 to 1 | 0.56, 0.62 |
| DBOS 5.3 | 0.4 to 1 | 0.77, 0.75 |
| kine 0.14 | 0.55 to 1.6; with the present rule for reads, 0.7 to 4 | **2.32**, 1.25 |

So 8 of 10 held as first tried, and 9 with that rule. Their rates fell further than their CPU, to 0.34 at worst, since the node shared two cores with the program.
All prices are of one kind of machine. Nothing was run with a large table, a slow disk or over a hundred roles, so the price of a pool without a backend is a guess.
