# Figures after the redesign

Every run behind [performance.md](../docs/performance.md), which has the machine and the commands. "Old" is the previous release, 26056ac.
Each series had a fresh machine to itself, and ran its two sides in turn, three times. A cell has the rounds in their order. No run is left out, and every audit was clean.

The hosts are shared. "Waited" is how long the 32 cores together waited for the host's during a side's turn; above about 10 s, the figures suffer.

## 1. Workers and pgbench, 4ec99d7

`workers 301 302 303 --rounds 1 --warm-up 4s --duration 4s`, then `pgbench --rounds 1 --warm-up 1 --seconds 3`. Waited: old 44, 63, 16 s; new 82, 134, 103 s.

| Tasks/s | Old | Direct | New | Direct | New: p99, ms | New: database µs a task | Direct: the same |
|---|---|---|---|---|---|---|---|
| Seed 301 | 900, 1561, 1284 | 2743 | 3818, 4802, 3654 | 2616, 3177, 2172 | 648, 592, 382 | 1824, 1367, 1765 | 2423, 1956, 2835 |
| Seed 302 | 949 | 3101 | 5668, 4052, 2208 | 3563, 3463, 3714 | 263, 588, 1584 | 1181, 1424, 2700 | 1747, 1810, 1688 |
| Seed 303 | 1305 | 1100 | 2583, 3975, 3996 | 1567, 2318, 2292 | 338, 316, 393 | 1873, 1560, 1503 | 3672, 2680, 2693 |
| Geometric mean of the multiples | 0.49 | | 1.56, 1.45, 1.20 | | | | |

The old build's second and third rounds ended at the first direct run, with 53300: its nodes had taken the connections that the direct workers needed.
That was the benchmark's fault, and its server now has room for both. The old build's 0.49 owes much to one low direct rate.

| Transactions/s | Old | Direct | New | Direct | Database µs: old | New | Direct, beside new | Node µs: old | New |
|---|---|---|---|---|---|---|---|---|---|
| `select` | 6862, 7563, 7229 | 128720, 141354, 141800 | 38121, 35348, 53967 | 80926, 78869, 140414 | 1168, 1048, 1101 | 139, 147, 107 | 91, 92, 57 | 245, 238, 257 | 99, 105, 71 |
| `simple` | 10341, 8484, 11681 | 76311, 63150, 85744 | 31044, 34305, 50815 | 64962, 62716, 80887 | 772, 935, 684 | 193, 187, 138 | 123, 126, 100 | 205, 229, 174 | 107, 104, 73 |
| `insert` | 5031, 4169, 5501 | 22860, 13077, 23384 | 12247, 7657, 14828 | 22633, 15623, 12277 | 1381, 1625, 1275 | 372, 469, 335 | 269, 350, 383 | 416, 448, 365 | 247, 303, 212 |
| `tpcb` | 3312, 2323, 3703 | 5008, 5167, 5727 | 6795, 2179, 3922 | 9279, 4797, 4980 | 2072, 2548, 1848 | 798, 1496, 1163 | 772, 1204, 1190 | 757, 860, 684 | 458, 775, 644 |
| `call` | 4682, 3988, 3867 | 27233, 22412, 19017 | 20446, 10610, 10576 | 30576, 25849, 18681 | 1519, 1753, 1805 | 270, 426, 424 | 178, 214, 276 | 308, 355, 367 | 128, 169, 170 |
| Geometric mean over direct | 0.18, 0.18, 0.18 | | 0.57, 0.47, 0.66 | | | | | | |

Neither Debian 12 nor conda-forge packages a PgBouncer that keeps prepared statements, so these machines had none.

## 2. The main job, 35b6b19

Commands A to E. Waited: old 4, 1, 1 s; new 45, 2, 1 s. Rates are thousands of rows a second.

| Load | Old | New | p99, ms: old | New | Database µs: old | New | Most backends: old | New |
|---|---|---|---|---|---|---|---|---|
| Reference row | 126.1, 197.0, 189.9 | 173.6, 211.7, 216.9 | 69, 56, 47 | 41, 32, 32 | 45, 30, 32 | 33, 30, 29 | 76, 86, 80 | 67, 72, 72 |
| Direct | 26.9, 28.4, 29.9 | 24.6, 25.9, 29.6 | | | | | | |
| With 2% | 61.8, 63.2, 65.6 | 125.9, 149.2, 169.5 | 155, 159, 157 | 69, 57, 70 | 108, 101, 98 | 48, 43, 37 | 198, 194, 185 | 219, 195, 218 |
| With 6% | 23.7, 29.0, 34.9 | 62.4, 82.2, 108.0 | 384, 370, 323 | 166, 130, 93 | 271, 224, 182 | 95, 72, 59 | 300, 300, 300 | 282, 280, 269 |
| Counters | 70.7, 71.3, 77.9 | 62.2, 71.9, 75.5 | 259, 278, 220 | 330, 241, 273 | 42, 42, 38 | 46, 42, 38 | 147, 89, 70 | 112, 189, 153 |
| Seed 311 | 39.9, 47.6, 44.9 | 51.2, 65.1, 77.3 | 194, 165, 187 | 196, 119, 118 | 164, 136, 143 | 117, 89, 77 | | |
| Direct | 17.7, 20.4, 18.3 | 15.7, 18.3, 20.2 | | | | | | |
| Seed 312 | 58.9, 74.0, 78.0 | 98.3, 116.4, 114.7 | 177, 120, 109 | 138, 78, 96 | 105, 85, 85 | 70, 59, 60 | | |
| Direct | 21.6, 25.3, 25.6 | 21.1, 22.5, 25.0 | | | | | | |
| Seed 313 | 43.3, 53.0, 53.1 | 58.1, 79.4, 76.1 | 330, 293, 281 | 253, 237, 202 | 129, 106, 108 | 107, 87, 86 | | |
| Direct | 18.2, 19.7, 20.2 | 20.2, 21.8, 23.9 | | | | | | |

The one low figure for counters came in the turn that waited 45 s.

## 3. A small budget against the default

With 6% of reads and transactions the nodes held nearly 300 backends, so we asked whether the [limit on busy backends](busy-backends.md) does its job.
35b6b19 with `--max-backends=24` ran against e040afc with the default: command E with 2 s of warm-up for 12 s, then `workers 301 --rounds 1 --warm-up 7s --duration 5s`.
Waited: 14, 1, 1 s and 1, 0, 1 s. The two builds differ by a few fixes.

| | 24 backends | Default |
|---|---|---|
| With 6%: thousand rows/s | 116.5, 142.6, 146.9 | 100.2, 125.4, 113.9 |
| In the first 3 s | 91, 124, 130 | 72, 107, 96 |
| In the last 3 s | 123, 145, 153 | 113, 130, 122 |
| p99, ms | 101, 72, 71 | 148, 97, 105 |
| Database µs a row | 56, 47, 45 | 67, 53, 59 |
| Workers: tasks/s | 6158, 6963, 7096 | 6381, 7011, 6647 |
| Direct | 2927, 3320, 3313 | 3188, 3335, 3179 |
| Multiple | 2.10, 2.10, 2.14 | 2.00, 2.10, 2.09 |

The workers lose little or nothing by the default. The mixed load loses 12 to 22%, so **a larger budget is still slower** there. We did not find out why; one guess is that
work spread over 280 processes finds colder caches, and more marks that have expired. Both sides start slowly, which the runs of 4 s in series 1 and 2 include.

## 4. Workers and pgbench again, 3403c81

Commands F and G, on a quiet host: no turn waited over 2 s. The workers' warm-up is now 7 s, since series 3 showed the slow start. So host, build and warm-up all differ from series 1.

| Tasks/s | Old | Direct | New | Direct | p99, ms: old | New | Database µs: old | New |
|---|---|---|---|---|---|---|---|---|
| Seed 301 | 1290, 1290, 1413 | 2700, 2880, 3109 | 6587, 6358, 6828 | 3212, 2870, 3105 | 910, 1019, 893 | 200, 272, 208 | 5684, 5703, 5183 | 1075, 1099, 1026 |
| Seed 302 | 963, 1078, 1319 | 3369, 3592, 3651 | 6934, 6920, 6925 | 3658, 3485, 3567 | 1835, 1681, 1148 | 172, 245, 244 | 7930, 7023, 5700 | 1033, 1025, 1012 |
| Seed 303 | 1361, 1125, 1478 | 2345, 2416, 2460 | 4554, 5132, 4926 | 2609, 2494, 2402 | 502, 655, 474 | 310, 344, 278 | 5080, 6442, 4612 | 1482, 1334, 1397 |
| Geometric mean of the multiples | 0.43, 0.40, 0.46 | | 1.89, 2.08, 2.06 | | | | | |

| Transactions/s | Old | Direct | New | Direct | Database µs: old | New | Direct, beside new |
|---|---|---|---|---|---|---|---|
| `select` | 7065, 7347, 7714 | 134840, 128269, 139276 | 51338, 56375, 51117 | 142685, 145019, 139635 | 1125, 1078, 1031 | 100, 101, 108 | 56, 55, 57 |
| `simple` | 10650, 11122, 10582 | 82164, 82394, 87726 | 48023, 46816, 50393 | 84629, 80603, 83039 | 747, 717, 754 | 137, 147, 138 | 95, 100, 97 |
| `insert` | 5492, 5543, 5583 | 23980, 24260, 22972 | 15601, 15707, 15998 | 24356, 22537, 24075 | 1293, 1297, 1281 | 300, 308, 298 | 247, 269, 248 |
| `tpcb` | 3745, 3699, 3605 | 9120, 8451, 8622 | 6628, 6534, 6279 | 8769, 8708, 8678 | 1861, 1876, 1927 | 817, 849, 838 | 810, 810, 814 |
| `call` | 5630, 5336, 5431 | 30008, 29416, 27204 | 19701, 19366, 19524 | 27699, 27681, 28995 | 1301, 1360, 1359 | 284, 290, 284 | 201, 200, 186 |
| Geometric mean over direct | 0.16, 0.17, 0.17 | | 0.59, 0.61, 0.59 | | | | |

## Where the time of passing through goes

CPU profiles of 4 s, at 4ec99d7, with 300 clients on six cores of a busy machine. Shares of the node's CPU:

| | Prepared select | Insert transaction |
|---|---|---|
| System calls | 59% | 59% |
| Sending, to the client and the server | 45% | 44% |
| Taking and setting up a backend | 8% | 6% |
| Waiting for the check, and judging it | 4% | 2% |

We saw nothing in Go worth changing. The server pays 48 to 55 µs more for a prepared select than directly (series 1). That includes the check and whatever any pooler costs it; we did not part the two.

## Beside PgBouncer 1.26

On 874b85e, with nothing else running but two short builds. Transactions a second in the three rounds; every load is under PgBouncer's but for one round of TPC-B.

| Load | pgcarpool | PgBouncer |
|---|---|---|
| Prepared select | 52,032; 56,213; 52,216 | 87,910; 95,028; 85,452 |
| Simple select | 63,189; 53,453; 58,144 | 103,724; 103,182; 101,134 |
| Insert transaction | 17,239; 19,096; 17,600 | 24,608; 22,647; 24,896 |
| TPC-B | 8,313; 9,323; 7,209 | 12,510; 12,139; 7,202 |
| Call | 11,302; 13,690; 16,856 | 11,892; 14,155; 29,617 |

The last two loads varied by a factor of two on PgBouncer's side, so their medians say little. For selects the limit here is the node: 52,000 a second at 74 µs are 3.9 of its 4 cores,
while the server uses 5 of 8. The server pays 30 to 50 µs more than behind PgBouncer, too.
