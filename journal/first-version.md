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
