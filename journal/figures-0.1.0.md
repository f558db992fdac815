# The figures of 0.1.0

These are the figures of 0.1.0 that other entries lean on. They came from the first reference load: one driver, even arrivals, and
no duplicates but a client's own. On that load 0.1.0 reached 8 to 10 times the direct rate. On today's mixed load it reaches 4 to 5,
and on drawn workloads about 2, which is why the benchmark was [made hard to overfit](drawn-workloads.md).
[performance.md](../docs/performance.md) has the current figures.

## Hardware and method

Virtual machines with 32 AMD EPYC cores and 128 GB, on shared hosts. PostgreSQL 18.6 has 8 cores and durability on, three
proxies have 12, and the load has 12. The proxies have default settings but for `--max-backends 24`. Unless a row says
otherwise, 4,000 clients send the reference row over loopback. Every run was audited, and every audit was clean.

A figure is one run of 5 s unless it says otherwise; where there were several, all are given. Repeats differ by 10% or more, and
most when the host is busy. A ratio is to the unbatched ceiling in the same run: the better of 64 and 128 direct connections, which
reached 23,000 to 32,000 reference rows a second. The builds are from `d5470e8` to `412db47`, and batch alike.

```sh
make build
short='--with=--direct 64,128 --step 3s --duration 5s'
bin/carpoolbench suite "$short" 'headline --duration 70s'
bin/carpoolbench suite "$short" bad1 bad10 upsert    # any scenario named below
```

## Targets

| Measure | Scenario | Target | Goal | Result | |
|---|---|---|---|---|---|
| Highest rate with p99 within 25 ms, 1% bad rows, held for 70 s across a checkpoint | `headline` | 4x | 8x | 168,000, 207,000, 165,000, 176,000 rows/s; 5.8x, 6.8x, 5.6x, 6.5x; p99 15 to 22 ms | target met |
| The same for 5 s | `headline` | 4x | 8x | 211,000, 198,000, 222,000; 7.5x, 6.3x, 7.8x | target met |
| Saturation, clean rows | `clean` | 8x | 10x | 303,000, 299,000, 309,000; 10.5x, 10.4x, 10.2x | goal met |
| Its share of the bulk ceiling | `clean` | | 80% | 68%, 75%, 71% | goal missed |
| Saturation, 1% bad rows | `bad1` | 6x | 8x | 252,000 to 275,000 in six runs; 8.3x to 9.6x | goal met |
| Saturation, 10% bad rows | `bad10` | 2x | 3x | 171,000, 6.4x | goal met |
| Upserts, 1% bad rows | `upsert` | 4x | 7x | 202,000, 7.1x | goal met |
| Literal SQL, 1% bad rows | `simple` | 4x | 7x | 256,000, 11.0x | goal met |
| Partitions and a foreign key, 1% bad rows | `partitioned` | 4x | 7x | 144,000, 113,000; 6.3x, 5.9x | target met |
| 50 tables, skewed | `tables50` | 3x | 6x | 236,000, 6.8x | goal met |
| p99 at 70,000 rows/s, 1% bad rows | `fixed` | 15 ms | 10 ms | 6.6 to 7.4 ms in six runs | goal met |
| Database CPU at that rate | `fixed` | 45% | 30% | 20 to 22% | goal met |
| Bystanders at that rate, while keys are held for seconds | `locks` | p99.9 250 ms | p99 twice the usual | p99.9 34.2 ms, p99 7.6 ms | goal met |
| Bystanders' p99 at that rate, with one flush in 100 stalled for 200 ms | `stalls` | 25 ms | as usual | 9.1 ms, against 6.6 | target met |
| One client's inserts, against PgBouncer | `alone` | 0.8x | 1x | 0.85x, 0.88x, 0.98x | target met |
| One client's selects, likewise | `select1` | 0.8x | 1x | 0.92x, 0.93x, 0.97x | target met |
| 256 clients' selects, likewise | `selects` | 0.8x | 1x | 1.7x to 2.5x in six runs | goal met |
| 256 clients' transactions, likewise | `transactions` | 0.8x | 1x | 0.83x, 0.87x, 0.79x, 0.84x, 0.81x, 0.80x | **at or just under the target in 2 of 6** |
| Proxy CPU for a clean row, at saturation | `clean` | 25 µs | 12 µs | 24, 25, 24 µs | target met, narrowly |

**On a busier host the proxy's CPU misses its target,** at 27 to 30 µs, and so it does with 1% bad rows, at 28 to 31. The journal says what
stops the goals, [in the database](database-limits.md) and [in the proxy](client-io.md).

## Many nodes on one machine

From here on the load has 1% bad rows. Three runs of `carpoolbench suite bad1 'bad1 --proxies 6' proxies16 fixed fixed16`,
with all nodes together on 12 cores:

| Nodes x backends | Saturated, thousand rows/s | Batch | At 70,000 a second: p99, ms | Database µs a row | Batch |
|---|---|---|---|---|---|
| 3 x 24 | 252, 262, 275 | 326 | 7.4, 7.3, 6.7 | 26, 23, 24 | 50 |
| 6 x 24 | 225, 256, 255 | 216 | | | |
| 16 x 12 | 225, 234, 244 | 228 | 19.4, 19.3, 18.9 | 28, 28, 27 | 58 |

Sixteen nodes reach 89% of the best smaller number, and can open at most 192 database connections. At 70,000 a second they cost the database
1.1 to 1.2 times the CPU that three do.

## An hour's soak

One 8-core virtual machine, of which the database had 4 cores and one node 2. Build `7e165ae`.

```sh
bin/carpoolbench run --proxies 1 --rate 15000 --bad 0.01 --payload 50 --large 0.001 \
  --transactions 0.02 --selects 0.02 --no-ceiling --duration 1h --every 5m
```

| Five minutes up to | 5 | 15 | 30 | 45 | 60 |
|---|---|---|---|---|---|
| The node's memory, MB | 143 | 144 | 146 | 149 | 151 |
| p50, ms | 1.2 | 1.1 | 1.3 | 1.8 | 1.8 |
| p99, ms | 2.7 | 2.5 | 4.0 | 11.1 | 7.9 |

It stored 52 million rows, with no refusal. The worst five minutes had a p99 of 11.3 ms. **Latency rose as the table grew,** and most of that seems the table's doing: a new node
had a p99 of 2.9 ms on an empty table, and of 4.4 and 6.0 in its first two 70 s on one of 50 million rows.

## 23 machines

One 8-core primary, 16 nodes of 2 or 4 cores and six load machines of 4, all AMD EPYC virtual machines, driven by `carpoolbench fleet`. The three nodes
that also ran by themselves have 4 cores. Build `266b5f7`, PostgreSQL 18.6 with SCRAM, and runs of 15 s. Traffic went through tunnels that add to each round trip and
use the machines' own cores, and processors may differ by up to a factor of two between machines.

| Load | Nodes x backends | Rows/s | p50, ms | p99, ms | Database µs a row | Its connections |
|---|---|---|---|---|---|---|
| Direct, for 10 s: the better of 128 and 256 connections | | 20,000 | 8.5 | 48 | 228 | |
| 4,000 clients at 70,000 a second | 3 x 24 | 69,300 | 10.7, 11.6, 8.9 | 23.0, 23.3, 21.7 | 24, 27, 26 | 69 |
| | 16 x 12 | 69,300 | 14.1, 14.5, 13.9 | 22.5, **27.8**, 23.0 | 27, 32, 27 | 153 |
| 4,000 clients, saturated | 3 x 24 | 177,000 (8.9x) | 21 | 40 | 20 | 72 |
| | 16 x 12 | 201,000 (10.1x) | 19 | 43 | 20 | 159 |

Round trips limited the saturated runs: each client waits for its reply, and the database was 44 and 51% busy.

**A table that is read from disk.** With build `f483cfc`, which had no flushes by COPY, on 47 such machines, the table was filled with 100 million small rows, to 13 GB with its indexes.
Six nodes of 4 cores then reached 95,100 rows/s, 7.7 times that table's unbatched ceiling of 12,400. At 70,000 a second the p99 was 203 ms,
against 34 on a new table, as backends waited for reads from a disk that wrote 220 MB/s.

## 1,000 machines

One 8-core primary, 16 nodes of 8 cores and 983 load machines of 1 core, all AMD EPYC virtual machines with 4 GB a core, driven by
`carpoolbench fleet`. Build 352b7c9; PostgreSQL 18.6 with `shared_buffers=8GB` and SCRAM. Sixteen nodes had 12 backends each and
held at most 183 in all; fewer had the default 24. Each line is one run.

**The network was the limit throughout.** Traffic went through tunnels that make a round trip at least 3 ms and use the machines' own
cores. That lowers the direct rate most, so the ratios here flatter pgcarpool. Processors may differ by up to a factor of two
between machines.

| Load | Nodes | Time, s | Rows/s | p50, p99, p99.9, ms | Database: µs a row, CPU | Batch | Limited by |
|---|---|---|---|---|---|---|---|
| Direct: the best of 128, 256 and 512 connections | | 8 | 13,900 | 16, 52, 85 | 271, 47% | | Page and WAL locks |
| 4,000 clients at 70,000 a second, across a checkpoint | 16 | 62 | 69,300 | 15, **30**, 89 | 37, 32% | 47 | |
| 40,000 clients at 70,000 a second | 16 | 20 | 69,400 | 14, **31**, 56 | 26, 23% | 48 | |
| 4,000 clients, saturated | 16 | 20 | 145,000 (10.4x) | 26, 61, 85 | 23, 42% | 123 | Round trips: each client waits for its reply |
| 40,000 clients, saturated | 16 | 15 | 214,000 (15.4x) | 162, 495, 2,380 | 20, 53% | 494 | The nodes' tunnels |
| 4,000 clients, saturated | 6 | 15 | 78,000 (5.6x) | 45, 107, 127 | 19, 18% | 211 | The same |
| | 3 | 15 | 40,400 (2.9x) | 96, 153, 178 | 15, 7% | 328 | The same |

At 70,000 a second **the p99 missed the aim of 25 ms**. Over the long run's intervals of 10 s it was 25 to 32 ms, and once 70.
Of the 70,000 rows, 1% are bad and do not count.

With 983 peers a node's machine passed 13,000 to 14,000 rows/s at most, so three and six nodes could not carry 70,000 a second.
The node itself then used 0.6 of a core, and the rest of its machine about 1.5 more. With 12 peers the same build passed 50,000,
which is why we blame the tunnels. Load machines were on average 10% busy or less.

**Losing a node.** One of the 16 was killed at 70,000 a second. There were 250 uncertain attempts, for its 250 clients, and no
refusal. No second fell below 68,800 rows. The p99 was 21 ms in the second before the kill, 22 in the two around it, and at most 31 later.

**Memory.** The 16 nodes together held 0.7 GB with 4,000 clients, and 1.3 GB just after serving 40,000.
