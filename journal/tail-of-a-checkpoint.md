# The tail of a checkpoint, and of a moderate load

PostgreSQL 18 on 8 quiet cores with 4 GB of buffers, three nodes, 4,000 clients, the reference row, 1% bad rows and 1% other work.

## The problem

[Paced `COPY`](held-rate.md#what-the-server-alone-can-hold) gets through a checkpoint that merged rows do not. When flushes fight over pages, a node makes batches larger, lets rows wait up to 24 ms, and may ration its flushes.
We suspected that this reaction was most of the tail.

## A checkpoint

160,000 rows/s for 12 s after 3 s of warm-up, with a `CHECKPOINT` 3 s in. Each line is two runs. The tables were small, so this checkpoint is milder than one of 70 s.

| Variant | The clients' p99, ms | Inside the node, the checkpoint's worst half second | Server's µs a row |
|---|---|---|---|
| As it is | 288; 19.2 | 24; 21 | 38.3; 36.6 |
| No reaction: no growth with crowding, no quota, and a wait of 3 ms at most | 247; 56.5 | 39; 42 | 39.3; 36.9 |
| `wal_compression = lz4` | 90.6; 17.6 | 47; 24 | 36.9; 35.5 |
| **`huge_pages = on`** | 17.4; 13.8 | 18; 15 | 36.0; 33.2 |

- **Our guess was wrong.** Without its reaction the node's worst half second was nearly twice as bad. It stays.
- **The runs with a p99 of 250 to 290 ms were still behind from their cold start,** by our reading: their first half seconds were their worst. At 77% of the server's cores a backlog takes seconds to drain.
- **Huge pages are the one setting that helped in every column.** Without them each backend faults in each buffer that it touches for the first time, and there are 60 backends. So `check` names them. Direct clients and bulk loads gain too; the multiple was not measured.
- `lz4` saved about 3% of the CPU, and did nothing for the worst half second.

## A p99 of 5 ms at 70,000 rows/s: missed

The variants took turns every 0.4 s in one run. Times are inside the node, and the clients see about 2 ms more, mostly the load generator's own lateness.

| [Patience](price-of-a-flush.md#the-rule) for each busy backend | p50; the median turn's p99, ms | Rows a flush | Server's µs a row |
|---|---|---|---|
| **3 ms** | 3.9; 7.2 | 49 | 44 |
| 1 ms | 3.9; 7.2 | 39 | 49 |
| 1 ms, and a flush priced at 8 rows, not 20 | 3.2; 7.7 | 31 | 55 |
| 0.3 ms | 3.4; 8.2 | 29 | 55 |
| None | 2.5; 6.8 | 15 | 75 |
| 3 ms, and a longest wait of 2 ms | 3.9; 7.2 | 46 | 47 |

So waiting is not the tail. With none, the median falls by a third, for 70% more of the server's CPU, and the p99 stays: more commits queue for the log. By this table a flush costs 650 µs and a row 31.
A batch of 49 takes one core for 2.2 ms before its commit, and the slowest 1% are mostly the bad rows, which run behind that.

Fewer statements do not lower those 650 µs. With the transaction's timeout, the test of the sequence and the reading of the clock simply left out, a row cost 56 µs in batches of 27, against 55 in batches of 29. Saturated it cost 33.4 against 32.3.
So they were not fused. An earlier trial on three busy cores had found 4%.

At 140,000 rows/s a longest wait of 3 ms took the median turn's p99 from 11.6 to 9.3 ms at the same CPU. But it cost 4% of the saturated rate, and doubled the checkpoint's tail above. A flush priced twice as high saved 4 and 7% of the CPU when saturated, and gained 3% and nothing in rate.

## The whole build beside the last release

PostgreSQL 18.6 on 8 of 32 AMD EPYC cores, three nodes, 4,000 clients, the reference row, defaults. `66b5a6c3` and `489f17eb` took turns, and a cell has the three runs of one. Every audit was clean.
The host sped up as they went, so direct connections gave 24,000 to 32,000 rows/s. It also withheld much CPU in the old build's first run.

| Measure | `66b5a6c3` | `489f17eb` | Target |
|---|---|---|---|
| 64 direct connections, thousand rows/s | 24.0, 29.0, 28.8 | 24.1, 26.6, 32.0 | |
| Bulk `COPY`, likewise | 333, 406, 454 | 332, 347, 493 | |
| Saturated, likewise | 149, 194, 204 | 197, 206, 236 | |
| Times direct | 6.2, 6.7, 7.1 | 8.2, 7.8, 7.4 | |
| Share of bulk | 0.45, 0.48, 0.45 | 0.59, 0.59, 0.48 | 0.8: missed |
| Its p99, ms | 48, 41, 39 | 35, 32, 28 | |
| Its µs a row on the server | 43, 34, 32 | 33, 32, 28 | |
| And on a node | 46, 38, 36 | 40, 39, 35 | 25: missed |
| With 5% transactions, thousand rows/s | 89, 105, 123 | 114, 112, 130 | |
| Over the usual rate | 0.60, 0.54, 0.60 | 0.58, 0.54, 0.55 | 0.7: missed |
| At 70,000 rows/s, p50 in ms | 7.9, 8.0, 6.6 | 4.8, 5.1, 4.2 | |
| Its p99 | 15.5, 16.0, 13.6 | 8.4, 8.8, 7.6 | 5: missed |
| Its µs a row on a node | 74, 71, 65 | 55, 58, 49 | |
| 6 times direct for 70 s: thousand a second offered | 144, 174, 173 | 144, 160, 192 | |
| Its p50, ms | 16.9, 26.6, 11.3 | 6.8, 8.6, 11.7 | |
| Its p99 | 3,164; 2,216; 35.6 | 16.4; 217; 42.9 | 25: held in one run of three |

Both builds ran under the newer `carpoolbench`, by `--binary`. The held runs cross the server's timed checkpoint.

```sh
bin/carpoolbench run --warm-up 3s --duration 5s --direct 64 --writers 8,16 --step 2s
bin/carpoolbench run --warm-up 3s --duration 5s --no-ceiling --transactions 0.05
bin/carpoolbench run --warm-up 3s --duration 5s --no-ceiling --rate 70000
bin/carpoolbench run --warm-up 5s --duration 70s --no-ceiling --rate $((6 * direct))
```
