# The figures in detail

Figures from before the redesign of pass-through. The build is b4e2a1f, unless a section names another; [Method](#method) has the machine and the commands.
[figures-after-the-redesign](figures-after-the-redesign.md) has later ones.

## Twelve fresh seeds

Each cell has 0.1.0 and then b4e2a1f. Rates are thousands of rows a second.

| Seed | Rate | Direct | Multiple | Bulk | % of bulk | p99, ms | Database µs a row | Rows a flush | % of flushes aborted |
|---|---|---|---|---|---|---|---|---|---|
| 201 | 71.7; 73.1 | 15.1; 15.4 | 4.75; 4.76 | 112; 123 | 64; 59 | 116; 119 | 78; 73 | 237; 356 | 0.0; 0.0 |
| 202 | 34.2; 96.1 | 19.8; 18.5 | 1.73; 5.19 | 209; 80 | 16; 121 | 397; 133 | 204; 66 | 18; 97 | 6.8; 0.0 |
| 203 | 9.2; 43.6 | 12.9; 13.4 | 0.71; 3.25 | 78; 57 | 12; 76 | 753; 200 | 769; 154 | 0; 169 | none merged; 0.0 |
| 204 | 59.0; 118.9 | 19.8; 22.4 | 2.98; 5.31 | 292; 357 | 20; 33 | 126; 64 | 89; 57 | 43; 206 | 6.7; 0.3 |
| 205 | 68.6; 94.1 | 20.8; 20.3 | 3.29; 4.64 | 265; 247 | 26; 38 | 123; 93 | 98; 73 | 33; 168 | 4.3; 0.1 |
| 206 | 19.9; 94.5 | 23.7; 21.5 | 0.84; 4.39 | 212; 217 | 9; 43 | 1039; 114 | 378; 75 | 11; 149 | 5.0; 0.1 |
| 207 | 33.4; 99.4 | 19.4; 18.7 | 1.73; 5.31 | 232; 260 | 14; 38 | 972; 135 | 126; 67 | 30; 88 | 8.6; 1.3 |
| 208 | 57.0; 121.8 | 27.8; 28.1 | 2.05; 4.33 | 277; 296 | 21; 41 | 141; 78 | 125; 57 | 29; 215 | 12.8; 0.0 |
| 209 | 77.2; 85.3 | 20.3; 21.1 | 3.81; 4.05 | 266; 266 | 29; 32 | 136; 126 | 91; 82 | 37; 102 | 2.3; 0.0 |
| 210 | 80.7; 111.1 | 23.1; 21.3 | 3.50; 5.21 | 137; 108 | 59; 103 | 100; 74 | 87; 63 | 58; 216 | 2.3; 0.1 |
| 211 | 53.3; 120.4 | 22.5; 25.7 | 2.36; 4.69 | 363; 547 | 15; 22 | 430; 247 | 72; 59 | 55; 98 | 2.7; 0.5 |
| 212 | 58.2; 69.2 | 19.6; 19.1 | 2.97; 3.63 | 158; 143 | 37; 48 | 133; 124 | 110; 96 | 75; 182 | 0.5; 0.3 |
| Geometric mean | 44.9; 90.7 | | 2.24; 4.51 | | 23; 48 | | | | |

The bulk ceiling has no proxy in it, so a seed's two readings should agree. Seed 202's differ by a factor of 2.6, and its 121% comes of the low one.
Against the higher reading of each seed the mean shares are 21% and 42%. [untuned-workloads](untuned-workloads.md) has profiles of other seeds.

## Fixed rates for 70 s

Offered rates include the 1% of bad rows. The direct ceiling was 28,400 rows/s for the first three runs, and a low 19,400 for the last two.

| Offered a second | Multiple | p50, p99, p99.9 in ms | p99 of each 10 s | Database µs a row; busy | Rows a flush | Mean backends in the top wait events |
|---|---|---|---|---|---|---|
| 172,320 | 6 | 8.2, 761, 1105 | 1079, 16.0, 17.4, 17.9, 20.0, 171, 16.2 | 35; 77% | 120 | CPU 4.3, BufferContent 1.8, ClientRead 1.3, WALWrite 0.7 |
| 143,220 | 5 | 6.0, 62.2, 658 | 618, 12.3, 14.7, 12.9, 13.8, 81.9, 25.3 | 36; 65% | 87 | CPU 3.9, BufferContent 1.1, ClientRead 1.0, WALWrite 0.7 |
| 114,580 | 4 | 4.5, 11.0, 38.7 | 10.0, 9.5, 10.5, 9.5, 9.6, 31.3, 11.7 | 34; 49% | 61 | CPU 2.9, ClientRead 0.8, WALWrite 0.7, WalSync 0.6 |
| 97,830 | 5 | 4.2, 10.1, 41.6 | 8.2, 8.1, 8.0, 8.4, 8.2, 35.2, 10.1 | 35; 42% | 52 | CPU 2.4, ClientRead 0.9, WalSync 0.6, WALWrite 0.6 |
| 88,050 | 4.5 | 4.3, 9.4, 22.9 | 10.2, 9.6, 9.6, 8.4, 7.2, 18.3, 8.3 | 37; 40% | 48 | CPU 2.3, ClientRead 0.9, WalSync 0.6, WALWrite 0.6 |

Each run crossed a checkpoint. Aborted flushes were 0.0%, and the generator's own delay had a p99 of 2.4 to 3.8 ms. Two things stop the higher rates:

- **A backlog from the start.** At 6x the run stored 173,000 rows a second where 171,000 good ones were offered, and the run of 10 s stored 181,000. So rows were
  left over from the 3 s of warm-up, and little spare capacity was there to clear them. We did not profile the start, and do not know which of the nodes,
  the new backends and the empty table is slow then.
- **The sixth interval,** at every rate. A timed checkpoint is due in it, a minute after the one that precedes the load. That is a match of times only: the wait
  events are means of the whole run.

Between the two, 6x held 16 to 20 ms.

## Saturation

| Load | Mean backends in the top wait events, in three runs |
|---|---|
| Reference row, 0.1.0 | BufferContent 9.5-10.8, CPU 6.0-6.3, WALWrite 1.6-2.1, WALInsert 1.2-1.3 |
| Reference row, b4e2a1f | CPU 5.4-5.6, BufferContent 2.5-2.6, ClientRead 1.2-1.7, WALWrite or WalSync 0.6-0.8 |
| Table read from disk, b4e2a1f | DataFileWrite 10.5-11.8, DataFileRead 9.0-10.0, CPU 2.7-3.0, BufferContent or extend 1.6-1.8 |

From disk, the nodes stored 60,700, 61,100 and 61,300 rows/s, or 2.4 to 2.5 times the direct rate, and 6.1, 5.6 and 2.8% of flushes aborted. The best of 32, 64 and 96
concurrent `COPY`s stored 52,200, 58,000 and 57,500 over 2 s. In the first two runs its trials of 0.5 s read up to 66,200 and 61,400.

## Three further runs

These were made afterwards on another machine, with `--every 1s`.

| Run | Result |
|---|---|
| 172,320 a second for 70 s, after 1 s of warm-up | No figures and no audit: our limit of 150 s ended it, where the earlier run at this rate had taken 108 s with its audit. The cores waited 27 s for the host. We do not know what it was doing at the end. |
| 170,000 a second for 70 s, at `7498c77` on another and slower host | It ended after 115 s with a clean audit, so that showed no hang. It stored only 156,000 a second, at 44 µs a row and with a p99 of 9.4 s. |
| 201,040 a second for 10 s, after 12 s of warm-up | A p99 of 1,861 ms, so a longer warm-up does not rescue 7x. It stored 198,000 a second with the database 82% busy: CPU 6.0, BufferContent 3.6, ClientRead 1.3, WALWrite 1.2. Clean audit. |
| Saturated for 5 s | 214,000 rows/s, or 8.5 times a direct ceiling of 25,300. Clean audit. |

## The figures that these replaced

Seeds 101 to 112 gave 4.9x at d97a682, and 0.1.0 gave 2.1x on them. The seeds differ, so the step to 4.5x compares no two builds.

```sh
bin/carpoolbench run --warm-up 3s --duration 5s --step 1s --rate 70000 --saturate   # A, at 9399436
bin/carpoolbench run --warm-up 3s --duration 5s --no-ceiling --bad 0                # B, at 9399436
bin/carpoolbench seeds --warm-up 3s --duration 3s --step 1s $(seq 101 112)          # C, at d97a682
bin/carpoolbench run --warm-up 3s --duration 70s --no-ceiling --rate $rate          # D, at a104472
bin/carpoolbench run --warm-up 2s --duration 3s --step 1s --server 2-cores --rate 25000 --saturate  # E, at a104472
bin/carpoolbench run --warm-up 2s --duration 2s --no-ceiling                        # F, at a104472, with the row's flags
```

| Measure | Command | 0.1.0 (91fca2a) | Then | Target | |
|---|---|---|---|---|---|
| Twelve fresh seeds, saturated: geometric mean | C | 2.1x; 39,000 rows/s | 4.9x; 97,000 rows/s | 6x | **missed** |
| Their share of the bulk ceiling | C | 19% | 44% | 60% | **missed** |
| The worst of them | C | 0.48x (seed 101) | 3.9x (seed 105) | 2x | met |
| Reference row, saturated: thousand rows/s | A | 116, 108, 131 | 192, 187, 232 | | |
| As a multiple | A | 4.3x, 4.7x, 4.8x | 7.6x, 8.2x, 8.0x | 9x | **missed** |
| Its share of the bulk ceiling | A | 32, 38, 41% | 67, 58, 58% | | |
| Database CPU a row, µs | A | 54, 52, 48 | 30, 30, 27 | | |
| Node CPU a row, µs | A | 44, 45, 40 | 37, 37, 32 | 25 | **missed** |
| With no bad rows: thousand rows/s | B | 197, 161, 201 | 204, 230, 275 | | |
| What 1% bad rows cost | A, B | 41, 33, 35% | 6, 19, 16% | 25% | met |
| p99 at 70,000 rows/s, ms | A | 16.6, 24.1, 18.2 | 8.4, **13.6**, 6.6 | 10 | met in two runs of three |
| p99 at a fixed rate for 70 s, on a disturbed host | D | 5.1 s at 4x (47,000/s) | 1.2 s at 6.1x (66,000/s) | 25 ms at 6x | **missed** |
| The same for 10 s | | | not measured | 25 ms at 7x | not shown |
| 2-core primary, saturated: rows/s; share of bulk | E | 21,000; 20% | 47,000; 39% | 70% | **missed** |
| Its CPU a row at 25,000 rows/s, µs | E | 98, overloaded | 56 | 40 | **missed** |
| Table read from disk: share of bulk | | | not measured | 80% | not shown |
| A lone client, rows/s: `--bad 0 --clients 1 --proxies 1` | F | 698 | 572 | no slower | **missed** |
| A light load, p50 and p99 in ms: `--rate 5000` | F | 3.8, 11.1 | 3.9, 9.8 | no slower | met |
| Rows of 32 kB a second: `--bad 0 --payload 32000 --large 0 --clients 512` | F | 4,850 | 4,820 | no slower | met, within noise |
| Counters, rows/s: `--form counter` | F | 17,900 | 47,400 | no slower | met |

- **Each seed is a single run** of 3 s on each build, and its ceilings are runs of 1 s. Seed 111's bulk ceiling read 57,000 rows/s
  in one run and 98,000 in the other; the higher would lower the mean share by two points.
- **The host was busy** in the first two rounds of A and B. The machine's cores waited for it 25, 115 and 3 s in all during 0.1.0's
  rounds of 46 s, and 48, 52 and 1 s during the new build's. In C they waited 23 s at most in 100.
- **D, E and F are single runs on a slower host.** During D the cores waited for it 814 and 662 s in all, in runs of 104 s, and 64 direct
  connections just beforehand reached 11,000 to 12,000 rows/s, against 23,000 to 29,000 in A. D's multiples are of that rate. It says
  little about a quiet machine, where no long run was made. In E and F the cores waited 13 s at most.
- All runs but D use small tables and cross no checkpoint. The first version, 29c285a, was not measured again.

## The main job

Commit adbb1a0 ran alternately with 0.1.0, on the machine [described below](#method), by
`bin/carpoolbench run --warm-up 3s --duration 5s --step 1s --no-bulk`. Figures are in the order of the rounds, and every audit of rows was clean.
The host was busy with others' work in adbb1a0's first two rounds and 0.1.0's second, which lowers those figures in both tables.

| Reference row, saturated | 0.1.0 | adbb1a0 |
|---|---|---|
| Thousand rows/s | 111, 95, 121 | 161, 140, 191 |
| As a multiple of direct connections | 4.4, 4.9, 5.2 | 8.6, 7.4, 7.3 |
| p99, ms | 56, 68, 52 | 52, 65, 39 |
| Database CPU a row, µs | 56, 60, 52 | 36, 39, 32 |

## Passing through

These are alternating runs of `pgbench -M prepared -c 200 -j 8 -T 5` through one node with 24 backends, on that machine with PostgreSQL 18 as `initdb` sets it up.

| Thousand transactions/s | 0.1.0 | adbb1a0 |
|---|---|---|
| `BEGIN`, one insert, `COMMIT` | 7.5, 6.5, 7.6 | 4.1, 3.4, 6.4 |
| One `SELECT` by key | 36, 31, 40 | 7.9, 6.9, 12 |
| The same with `-M simple` | 32, 28, 36 | 11, 9.9, 16 |
| The same from one client that holds an advisory lock | 3.1, 3.0, 3.5 | 0.30, 0.32, 0.42 |

## Method

Virtual machines with 32 AMD EPYC cores on shared hosts. PostgreSQL 18.6 has 8 cores and durability on, three nodes have 12, and
4,000 clients have 12, over loopback. Settings are the defaults, and 1% of rows are bad. The earlier build is b4e2a1f, which lacks later fixes to durability and sessions. Under one `carpoolbench` it ran
alternately with 0.1.0 (91fca2a) for three rounds, and then with the first version (29c285a) for three. Figures are in the order of the rounds.
[benchmarking.md](../docs/benchmarking.md) explains the loads, the ceilings and the audit. A multiple is of the direct ceiling in the same round.
Every audit of rows was clean; both older builds failed the check of `created_at`.

```sh
make build   # add --binary to measure another build
bin/carpoolbench run --warm-up 3s --duration 5s --step 1s --rate 70000 --saturate   # A
bin/carpoolbench run --warm-up 3s --duration 5s --no-ceiling --bad 0                # B
bin/carpoolbench seeds --warm-up 3s --duration 3s --step 1s $(seq 201 212)          # C, four seeds a round
bin/carpoolbench run --warm-up 3s --duration 70s --every 10s --no-ceiling --rate $rate  # D, also for 10s
bin/carpoolbench run --warm-up 3s --duration 3s --step 1s --server 2-cores --rate 25000 --saturate  # E
bin/carpoolbench run --warm-up 3s --duration 5s --step 2s --server disk             # F
bin/carpoolbench run --warm-up 2s --duration 2s --no-ceiling                        # G, with the row's flags
```

## Results of an earlier build

| Measure | Command | 0.1.0 | b4e2a1f | Target | |
|---|---|---|---|---|---|
| Twelve fresh seeds, saturated: geometric mean | C | 2.2x; 45,000 rows/s | 4.5x; 91,000 rows/s | 6x | **missed** |
| Their share of the bulk ceiling | C | 23% | 48% | 60% | **missed** |
| The worst of them, seed 203 | C | 0.71x | 3.2x | 2x | met |
| Reference row: highest rate that held a p99 of 25 ms for 70 s | D | | 4.0x; 113,000 rows/s | 6x | **missed** |
| The same for 10 s | D | | 4.0x; 113,000 rows/s | 7x | **missed** |
| Reference row, saturated: thousand rows/s | A | 115, 135, 140 | 190, 229, 218 | | |
| As a multiple | A | 4.5x, 5.0x, 5.1x | 7.4x, 8.1x, 8.3x | 9x | **missed** |
| Its share of the bulk ceiling | A | 39, 42, 31% | 58, 57, 69% | | |
| Database CPU a row, µs | A | 55, 48, 46 | 32, 27, 29 | | |
| Node CPU a row, µs | A | 43, 40, 37 | 37, 32, 34 | 25 | **missed** |
| With no bad rows: thousand rows/s | B | | 257, 284, 271 | | |
| What 1% bad rows cost | A, B | 41, 33, 35%, in earlier runs | **26**, 19, 20% | 25% | met in two runs of three |
| p99 at 70,000 rows/s, ms | A | 17.8, 17.1, 17.5 | **10.3**, 6.5, 8.3 | 10 | met in five runs of six, with those below |
| 2-core primary, saturated: thousand rows/s | E | 51, 57, 62 | 97, 99, 95 | | |
| Its share of the bulk ceiling | E | 28, 26, 29% | 50, 49, 42% | 70% | **missed** |
| Its CPU a row at 25,000 rows/s, µs | E | 74, 78, 77 | 44, 42, 45 | 40 | **missed** |
| Table read from disk: thousand rows/s | F | | 61, 61, 61 | | |
| Its share of the best concurrent `COPY` | F | | 116, 105, 107% | 80% | met |
| A lone client, rows/s: `--bad 0 --clients 1 --proxies 1` | G | 1,553, 1,704, 1,440 | 1,607, 1,558, 1,468 | no slower | met, within noise |

Beside the first version, by command A:

| Reference row | First version | b4e2a1f |
|---|---|---|
| Saturated: thousand rows/s | 125, 128, 144 | 211, 217, 202 |
| As a multiple | 4.7x, 4.3x, 5.0x | 7.4x, 7.6x, and 10.4x of a low ceiling |
| Database CPU a row, µs | 51, 50, 45 | 30, 29, 31 |
| Node CPU a row, µs | 46, 46, 43 | 35, 35, 37 |
| p99 at 70,000 rows/s, ms | 14.7, 13.6, 12.2 | 8.4, 6.6, 8.0 |

At fixed rates, by command D, with one run for each figure:

| Good rows/s offered | Multiple | p99 over 10 s, ms | p99 over 70 s, ms | Its first 10 s | From 10 to 50 s | From 50 to 60 s |
|---|---|---|---|---|---|---|
| 199,000 | 7x | **2,433** | | | | |
| 171,000 | 6x | **484** | **761** | 1,079 | 16 to 20 | 171 |
| 142,000 | 5x | **35** | **62** | 618 | 12 to 15 | 82 |
| 113,000 | 4x | 9.4 | 11 | 10 | 9.5 to 10.5 | 31 |
| 97,000 | 5x of the low ceiling | 11 | 10 | 8.2 | 8.0 to 8.4 | 35 |
| 87,000 | 4.5x of the low ceiling | 10 | 9.4 | 10 | 7.2 to 9.6 | 18 |

- **Two periods break the higher rates:** the start of the load, which leaves a backlog, and the 10 s in which a checkpoint is due. 7x is close to saturation.
- **One direct ceiling was low:** 19,400 rows/s, against 25,400 to 29,500 in the other eleven runs of A. No verdict uses its multiples.
- **Ceilings are runs of 1 or 2 s, and the bulk ones vary most.** Each seed is a single run of 3 s on each build. Against the higher of each seed's two bulk
  ceilings the share is 42%. Against the highest reading of a shorter trial, the disk's worst share is 92%.
- **The host was busy in the first round beside 0.1.0.** The cores waited for it 70 s in all during 0.1.0's turn and 37 s during the new build's, against 13 s at most in later rounds.
- Only F starts with a large table, and only the runs of 70 s are long enough for a timed checkpoint.

These are single runs of command G at an earlier build, a104472, on a slower host:

| Load | 0.1.0 | a104472 | No slower? |
|---|---|---|---|
| A light load, p50 and p99 in ms: `--rate 5000` | 3.8, 11.1 | 3.9, 9.8 | met |
| Rows of 32 kB a second: `--bad 0 --payload 32000 --large 0 --clients 512` | 4,850 | 4,820 | met, within noise |
| Counters, rows/s: `--form counter` | 17,900 | 47,400 | met |
