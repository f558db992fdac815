# Each form through each protocol mode

The aim: no load is slower merged than passed through. One node and 500 clients, with no other work, and everything on four busy cores with the server's files in memory. So commits cost nothing, which favours passing through.
Each cell is one run of 1 s at `4f99b966`, and rates there vary twofold. It has the rate merged over that with merging off, and the server's µs for a merged row.

```sh
bin/carpoolbench run --no-ceiling --unmerged --clients 500 --proxies 1 --selects 0 --transactions 0 --form upsert --mode describe
```

| Form | `prepared` | `unnamed` | `describe` | `deallocate` | `simple` | `jdbc` | `sized` | `unsynced` |
|---|---|---|---|---|---|---|---|---|
| `returning` | 3.6, 31 | 3.6, 31 | 3.2, 40 | 2.2, 42 | 3.0, 31 | 3.7, 31 | 4.6, 29 | 5.4, 30 |
| `upsert` | 3.1, 28 | 4.4, 46 | 4.5, 43 | 3.8, 50 | 2.8, 35 | 2.6, 36 | 3.8, 46 | 4.2, 45 |
| `counter` | 3.9, 31 | 3.6, 30 | 3.2, 39 | 3.9, 58 | 4.3, 37 | 3.3, 33 | 3.4, 33 | 4.4, 33 |
| `increment` | 2.7, 38 | 3.2, 43 | 4.5, 44 | 2.3, 53 | 3.8, 44 | 2.0, 47 | 3.1, 47 | 2.7, 48 |
| `appended` | 2.5, 51 | 4.2, 70 | 5.9, 75 | 3.8, 83 | 6.5, 42 | 1.9, 61 | 4.0, 59 | 2.3, 68 |
| `outbox` | 4.0, 31 | 2.8, 42 |  |  | 3.3, 42 | 1.4, 38 | 2.5, 38 |  |

The load generator cannot send a unit in the three modes that are blank. With the usual mix of modes, unless one is named:

| Load | Ratio, µs |
|---|---|
| `nothing` | 3.4, 31 |
| `temporal` | 4.1, 29 |
| `partitioned` | 2.8, 52 |
| `wide` | 3.9, 36 |
| `gorm` | 3.0, 32 |
| `ent` | 4.2, 39 |
| `limiter` | 4.6, 45 |
| `drizzle` | 4.4, 41 |
| `heartbeat` | 3.5, 41 |
| `three-rows` | 1.9, 45 |
| `audited` | 2.9, 79 |
| `touched` | 1.3, 234 |
| `tallied` | 4.8, 82 |
| `looked-up` | 2.5, 67 |
| `with` | 2.9, 64 |
| `uuid7` | 5.4, 89 |
| `expressions` | 4.4, 44 |
| `nulls` | 6.7, 33 |
| `dense` | 4.2, 34 |
| `--clients 1 --bad 0 --mode prepared` | 1.0, 150 |
| `--clients 1 --bad 0 --mode simple` | 1.3, 139 |
| `--clients 1 --bad 0 --mode unnamed` | 1.2, 144 |
| `--clients 1 --bad 0 --mode describe` | 1.5, 223 |
| `--clients 4` | 0.8, 195 |
| `--clients 16` | 1.2, 76 |
| `--clients 64` | 2.0, 56 |
| `--payload 2000` | 3.8, 45 |
| `--payload 32000 --clients 100` | 1.5, 342 |
| `--bad 0.2` | 3.4, 58 |
| `--contested 0.1` | 3.5, 48 |

`touched` passed through, since its trigger reads the time. No mode is a cliff: a driver that describes before each row halves both rates.

| Gap, the worst first | Cause | Remedy |
|---|---|---|
| **Two to eight clients are no faster merged, and may be slower.** Six more runs gave 0.4 to 1.8 | A flush of one row had six statements, where a row that passes through has three: 249 µs against 179 | It no longer reads offsets, which were 7 µs. Sharing the test of a long sequence for 10 ms spared 24 more, but let a rollback behind `ALTER SEQUENCE` waste a last value, and was taken back. The other statements each keep a promise too, so the gap stays |
| Inserts that omit different columns rolled back a tenth of their flushes | Each list learnt its own guards | [Padding](one-statement-a-table.md) |
| Upserts had less than half the batch of inserts | A queue for each zone | [One statement for all styles](one-statement-a-table.md) |
| Units and calls roll back 1 to 7% of their flushes | By the log, mostly duplicates: in small flushes of units, which have no guards, and past the guards of calls | None |
| Hot keys that do not fold roll back 2 to 3% | A key's repeats have statements of their own, and so no guards | None. Arrays for them would cost more than the rollbacks |

## On a quiet machine, and on disk

`e7160e36`, with eight cores for the server and its log on the disk; one run each, with clean audits. With 2, 4 and 8 clients the merged rate was 0.93, 0.92 and 0.91 of passing through, so that gap is real.
A table on disk (`--server disk --prefill 2000000`, 4,000 clients) got 57,000 rows/s merged, and 17,000 passed through.
