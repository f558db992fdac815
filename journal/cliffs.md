# Is merging ever slower than not merging?

Some ordinary loads made 0.1.0 far slower than passing their rows through. None of them should now run under 0.9 of its rate with
merging off, and upserts with values of their own should reach 3 times it. All do but one: costly rows reach 0.83.

## Method

```sh
carpoolbench suite cliffs upserts --with='--proxies 1 --no-ceiling'
carpoolbench suite 'daily480 --rate 0 --duration 65s' --with='--proxies 1'
```

The build is `d1c7fe5`. PostgreSQL 18.6 with durability on, one node and 1,000 closed-loop clients shared **3 cores** of a 32-core AMD EPYC
virtual machine. Other work kept its load average between 9 and 280, and could use those cores too. 1% of rows are bad.

Each of three rounds ran a load on a fresh server for 3 s with merging, and then for 3 s through a node with `--no-merge '*'`.
The order was always the same. Every run is given, and every audit was clean.

With merging off these cores store only 1,200 to 3,200 rows a second, so **the large ratios say little about a real server.**
`daily480` ran saturated, because only the merging side could hold 22,000 rows a second.

## Loads that fell off a cliff

| Load | What it is | Rows/s | With merging off | Ratios | Median |
|---|---|---|---|---|---|
| `set-literal` | A literal varies in `SET` | 15,600; 30,600; 19,100 | 1,500; 2,500; 1,600 | 10.3, 12.3, 12.0 | 12.0 |
| `where-literal` | In its `WHERE` | 15,400; 20,200; 20,500 | 1,400; 1,800; 2,500 | 11.3, 11.0, 8.1 | 11.0 |
| `returning-literal` | In `RETURNING` | 13,300; 15,200; 19,200 | 1,600; 2,000; 2,600 | 8.4, 7.6, 7.4 | 7.6 |
| `beside-literals` | 200 such rows a second go to another table | 14,100; 18,600; 24,300 | 1,500; 2,200; 2,300 | 9.2, 8.6, 10.6 | 9.2 |
| `case-blind` | A case-blind column's `CHECK` | 18,600; 24,900; 21,500 | 1,900; 2,900; 2,300 | 9.8, 8.6, 9.4 | 9.4 |
| `rounding` | A rounding domain | 16,000; 32,500; 25,400 | 1,200; 2,100; 1,500 | 13.2, 15.4, 16.5 | 15.4 |
| `not-enforced` | `NOT ENFORCED` | 19,000; 33,700; 25,600 | 1,900; 2,600; 2,200 | 9.9, 12.8, 11.9 | 11.9 |
| `period` | A `PERIOD` key | 18,900; 20,500; 19,500 | 1,400; 2,700; 2,700 | 13.6, 7.6, 7.3 | 7.6 |
| `char-parent` | A `text` key to a `char` parent | 14,200; 18,900; 18,600 | 1,600; 2,300; 2,200 | 8.9, 8.3, 8.6 | 8.6 |
| `daily480` | 480 partitions, for 65 s | 31,100; 22,100; 25,300 | 2,500; 1,700; 2,700 | 12.4, 12.6, 9.5 | 12.4 |
| `stale-statistics` | Statistics favour the wrong index | 16,000; 20,800; 24,600 | 1,400; 2,800; 2,100 | 11.6, 7.5, 11.9 | 11.6 |
| `seg` | Values with no binary form | 16,800; 28,700; 24,400 | 1,600; 2,800; 3,200 | 10.7, 10.4, 7.7 | 10.4 |
| `index` | An index is built each second | 11,900; 19,100; 18,400 | 1,400; 2,400; 1,900 | 8.5, 8.0, 9.9 | 8.5 |
| `attach` | A partition is attached to 400 each second | 4,700; 6,700; 11,400 | 1,600; 1,600; 2,100 | 2.9, 4.2, 5.3 | 4.2 |
| `costly` | Rows cost 8 ms each, for 10 s | 299; 335; 321 | 324; 424; 387 | 0.92, 0.79, 0.83 | **0.83, missed** |

## Upserts with values of their own

| Load | What it is | Rows/s | With merging off | Ratios | Median |
|---|---|---|---|---|---|
| `gorm` | `n = t.n + $3` | 18,700; 28,700; 22,400 | 2,000; 2,800; 2,100 | 9.4, 10.4, 10.6 | 10.4 |
| `ent` | `n = COALESCE(t.n, 0) + $3` | 16,400; 20,400; 21,000 | 2,100; 2,700; 3,200 | 7.7, 7.7, 6.5 | 7.7 |
| `drizzle` | `at = $3` | 14,200; 31,700; 25,500 | 1,200; 2,300; 2,100 | 12.0, 14.1, 12.0 | 12.0 |
| `to-timestamp` | `at = to_timestamp($2)` | 11,200; 16,200; 21,000 | 1,700; 1,600; 2,300 | 6.5, 10.4, 9.2 | 9.2 |
| `limiter` | `CASE` over parameters | 11,500; 20,700; 17,600 | 1,600; 3,000; 2,700 | 7.0, 6.9, 6.6 | 6.9 |
| `sqlalchemy` | `$3::numeric(10,2)` | 10,000; 18,700; 20,300 | 1,300; 2,200; 2,400 | 7.8, 8.4, 8.3 | 8.3 |

## What is left

- **Costly rows.** Both sides keep the database's cores over 88% busy. Batches have 2 rows and 1.1% of flushes abort, so rows are not being sent
  again and again. Yet a row cost the database 9.0, 8.5 and 8.7 ms merged, against 8.2, 6.6 and 7.2. With no bad rows, merging
  is faster: 433, 444 and 414 rows/s against 359, 381 and 338, at `7498c77`. So the bad rows are the cause, probably through the guard that runs the costly check a second time.
  Making the trial batches smaller gained nothing, and kept a dear flush from ever growing.
- **A new partition each second** leaves 0.27, 0.27 and 0.59 of the undisturbed rate, and a p99 of 2.6, 2.3 and 1.6 s. In the first two
  rounds merging off had a p99 of 0.9 and 0.7 s. There 7 to 8% of rows were not merged against 1% undisturbed, and a row cost the database seven times as much.
  Rows did not wait for the study of so large a table, so all 1,000 clients queued to run alone. Now those of a busy table wait. In three alternating runs that by itself took 7,300, 7,000 and 2,900 rows/s
  to 16,200, 16,400 and 5,300, and the p99 from 2.2-3.4 s to 0.3-0.9.
- **An index built each second** leaves 0.61 to 0.69 of the undisturbed rate, with a p99 of 270 to 390 ms.
- **The `seg` load sends values,** which 0.1.0 did not merge. Its failing `COPY` needs the column left out, as [a test](regression-tests.md) has it.
