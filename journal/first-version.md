# The first complete version

Commit `29c285a` is the first that does the main job from end to end. Later versions are measured against it:
build it, and give it to `carpoolbench` with `--binary`.

One 32-core virtual machine (AMD EPYC), PostgreSQL 18.6 on 8 cores, durability on, three proxies, 4,000
clients, the reference row. Single runs of 4 to 6 s, all audits clean.

| Scenario | Result | Unbatched ceiling in that run |
|---|---|---|
| Saturation, 1% bad rows | 160,000 rows/s; database 36 µs a row, proxy 40 µs | 27,000, so 5.9x |
| Saturation, clean | 257,000 rows/s; 61% of the bulk ceiling | 31,700, so 8.1x |
| Fixed 70,000 rows/s, 1% bad rows | p99 10.5 ms; database 26% busy | |
| The same on 16 proxies | p99 15.2 ms; database 41% busy | |
| One proxy, saturated | 128,000 rows/s | |
| Counter upsert with skewed keys | 28,000 rows/s; 59% of flushes aborted | 19,200, so 1.5x |
| 1,000 tables and 20 roles (a few commits later) | no rows at all | |

It also gave wrong answers in some twenty corners; [exactness.md](exactness.md) lists them.

## Against a later build

`29c285a` and `f0d5d3d` ran alternately on one such machine, in three pairs of 6 s runs, all audits clean. Ratios are to
the unbatched ceiling in the same run.

| Measure | `29c285a` | `f0d5d3d` |
|---|---|---|
| Highest rate with p99 within 25 ms, 1% bad rows | 141,000, 144,000, 145,000 | 222,000, 208,000, 201,000 |
| Its ratio | 5.02x, 4.62x, 4.52x | 7.04x, 6.96x, 6.24x |
| Saturation, clean | 230,000, 267,000, 274,000 | 315,000, 296,000, 330,000 |
| Its ratio | 7.43x, 8.17x, 9.15x | 10.10x, 9.66x, 10.45x |
| p99 at 70,000 rows/s, 1% bad rows | 8.2, 9.2, 6.7 ms | 9.1, 7.3, 26.1 ms |

Both rates rose by more than their spread: the medians by 44% and 18%. Latency at 70,000 rows/s did not improve, and the
worst run is the later build's; the host was visibly busy during it. With 1% bad rows the later build saturated at 260,000,
260,000 and 258,000, over ceilings of 31,500, 30,000 and 32,300. With clean rows the database used 15 to 16 µs a row, and
the bulk ceiling was 483,000, 428,000 and 463,000.

Short runs flatter the first measure. Made to hold its rate for 70 s across a checkpoint, `5cff01d` failed at 176,000 (p99
534 ms) and held 157,000, over a ceiling of 25,000. That machine waited for its host's processors for 212 s in a run of
226 s on 32 cores, and saturated at only 196,000 against 237,000 a few minutes later, so one run cannot say how much of the
fall is the checkpoint's.

## Against the dock and remembered keys

`29c285a` and `6131a8c` ran alternately under the later load generator, in three pairs of 5 s runs, all audits clean. The host was
busy, most of all in the first pair.

| Measure | `29c285a` | `6131a8c` |
|---|---|---|
| Highest rate with p99 within 25 ms, 1% bad rows | 97,600, 16,500, 103,000 | 162,000, 182,000, 212,000 |
| Its ratio | 4.20x, 0.70x, 4.24x | 6.09x, 7.35x, 7.94x |
| Saturation, clean | 184,000, 188,000, 251,000 | 205,000, 251,000, 261,000 |
| Its ratio | 7.88x, 7.90x, 9.16x | 8.34x, 10.48x, 10.17x |
| Proxy µs a clean row | 39, 40, 34 | 30, 28, 28 |
| p99 at 70,000 rows/s, 1% bad rows | 12.1, 74.5, 10.3 ms | 8.9, 7.2, 8.0 ms |

The 16,500 is a search whose steps kept failing, in the run where 70,000 had a p99 of 74.5 ms; it says more about the host than the build. The first
measure rose by far more than its spread. The ranges of the clean rate overlap.

## Against overlapping batches

`29c285a` and `d5470e8` ran alternately on a quiet host, in three pairs of 5 s runs, all audits clean.

| Measure | `29c285a` | `d5470e8` |
|---|---|---|
| Highest rate with p99 within 25 ms, 1% bad rows | 117,000, 144,000, 144,000 | 211,000, 198,000, 222,000 |
| Its ratio | 4.89x, 4.89x, 5.53x | 7.47x, 6.33x, 7.83x |
| Saturation, clean | 247,000, 279,000, 262,000 | 303,000, 299,000, 309,000 |
| Its ratio | 8.49x, 9.28x, 8.90x | 10.49x, 10.37x, 10.23x |
| Proxy µs a clean row | 32, 31, 33 | 24, 25, 24 |
| p99 at 70,000 rows/s, 1% bad rows | 8.8, 8.9, 8.3 ms | 6.6, 6.7, 6.8 ms |

No two ranges overlap. Most of that gain is older, though: held for 70 s, in turn, `6131a8c` gave 5.17x, 5.92x and 6.53x, and `7e165ae` 6.78x, 5.62x
and 6.45x. In all six runs the rate that held for 3 s failed over 70, and the search came down by a tenth once or twice.
