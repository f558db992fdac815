# What an ANALYZE, a checkpoint and a cold start cost

PostgreSQL 18 on 8 cores, three nodes with default settings and 4,000 clients, on history seeds that were tuned on. "Small" is 4 cores, two nodes and 2,000 clients, on a busy machine
and with the server's files in memory. A temporary build logged each flush, and a library in the server counted each statement's CPU. A star marks a run whose host took processors away.

## Where the slowest 1% is

The seeds saturated at 6 times direct, but [held](held-rate.md) under 4. A cell is the percentage of a run's statements that took over 25 ms. One run each, of 35 s with a checkpoint after 30, or of 70 s for seed 4.

| Seed | Thousand rows/s | Server busy | The start, beyond its 5 s of warm-up | `ANALYZE` | Checkpoint | Calm times | All |
|---|---|---|---|---|---|---|---|
| 1 | 90 | 52% | 0 | 0.01 | 0 | 0.01 | 0.05 |
| 3 | 100 | 59% | 0.22 | 0.06 | 0.33 | 0.03 | 0.69 |
| 6 | 110 | 70% | 0 | 0.91 | 0.29 | 0.05 | 1.32 |
| 4\* | 135 | 69% | 0.95 | 0.58 | 2.06 | 0.09 | 4.05 |

A client sends one statement at a time, so it stays late until the server's spare capacity has made up for a stall. At these rates one of 0.1 s spoils about 0.5.

Three guesses were wrong:

- **That bad rows and reads own the p99.** In calm times under 0.01% of all statements were slow ones of those kinds.
- **That nodes meet a checkpoint with new backends and smaller flushes.** All three together opened one at most, and batches grew by half.
- **That flush backends' checks are the cost of an `ANALYZE`.** Each plans a comparison once or twice, for 3 ms. By arithmetic a prepared one would spare under half of that, since most flushes are under way when the news comes. It was not built.

## ANALYZE

The worst stall came from the table that the selects read, into which nothing is inserted. Each session backend that hears of a changed relation has its proofs verified by a look-up.
That runs in 1 ms, but takes 20 to plan. The backend with the plan had been closed after three idle seconds. So the look-up borrowed a flush backend and was planned there,
a flush then took that one, and the next was planned on another. Sessions queued behind them, and opened more backends.
In half a second of seed 6 this took the server 348 ms, the sweeps about 250, and the `ANALYZE` itself under 160.

Seed 6 at 120,000 rows/s, in three rounds. Only the second had a quiet host.

| | Look-ups that were planned | Longest statement in that round, ms | Seconds' worth of statements over 25 ms |
|---|---|---|---|
| Before | 6, 7, 3 | 117 | 0.14 |
| Look-ups wait for the backend with their plans, and flushes take it last | 2, 3, 2 | 46 | 0.02 |
| **And a login with many backends keeps it** | 0, 0, 0 | 34 | 0.00 |

The sweeps stay, at about 8 ms each. A transaction during which a relation changed may have met a trigger that came and went, and nothing shows that only statistics were written.

## A large table's ANALYZE, and a new partition

The aim is a p99 of 100 ms in the worst quarter of a second. A quiet machine with 32 cores, three nodes, 4,000 clients and 70,000 rows/s; one run each, with clean audits and the full rate.

    carpoolbench run --no-ceiling --rate 70000 --warm-up 4s --every 250ms, and
      --duration 6s --prefill 5000000 --event analyze
      --duration 5s --form daily --disturb attach --read-back 0 --pg-setting max_locks_per_transaction=512

| | Worst p99 of each event, ms | Between them | |
|---|---|---|---|
| `ANALYZE` of 5 million rows, of which it samples as many as of any larger table | 24 in the whole run | 8 to 13 | Met |
| A partition is attached to 8, each second | 71, 53, 86, 67, 65 | 6 to 11 | Met |
| The same to 400 (`daily400`) | 134, 159, 136, 155, 133 | 6 to 9 | **Missed** |

Nothing collapses: each backlog has gone within half a second. The server's log shows what the wait is. A flush's check fails, its backend compares the table's version, a study reads the table, and the backend takes a new stamp.
Each of those reads all partitions, and the next follows it. With 400, a version takes 4 ms of CPU and a reading 11, and one node made 28 and 7 of them for each new partition. Sessions' look-ups took as much as the versions.
Two designs were built [earlier](cliffs.md#what-is-left): rows that run alone meanwhile, and rows that wait for the study. To read only what has changed would be the next.

## Checkpoints, and how fast a backlog drains

In a checkpoint's first moments the server's time for a flush grows from 5-10 ms to 19-31, and its commit from 2-3 to 5-10 (p90). The pages that need an image are the rows' own, so a node cannot make them fewer.
It could only drain the backlog faster. Seed 6, saturated, small; the variants took turns each half second of one run:

| | As it is | A flush worth 4 times as many rows | 0.4 times | 3 flushes at a time | 4 | 6 |
|---|---|---|---|---|---|---|
| Thousand rows/s | 71 | 69 | 70 | 71 | 72 | 74 |
| Rows a batch | 153 | 237 | 114 | 187 | 168 | 152 |

Neither sizes nor numbers matter. The server's cores idled for 23% of that time while 3.2 of its processes were waiting for one: the kernel queues a woken backend behind another.
Fewer flushes queue less, and leave as much idle between their round trips. So what is left is [the cost of a row](cost-of-a-row.md).

## Cold start

No row is answered for 60 to 100 ms: a login takes 10, planning the study's queries 30, and the first flush 12. That alone misses the aim of 50 ms.
A loaded server then needs seconds to catch up. On the small set-up, seed 3's first 3 s cost it 2.2 s more than later ones for sessions, and 0.5 for flushes.
Half of the former is sweeps: each of 32 session backends was swept four times, as it first read a type or an operator.

Seconds' worth of statements over 25 ms in the first 4, and the longest in ms. The last three rows are bounds, not designs.

| | Seed 3 at 105,000 | Seed 4 at 140,000 |
|---|---|---|
| As it was, twice | 3.8, 1,072; 3.3, 913 | 1.3, 413; 1.3, 397 |
| No quota, and no growth of batches with crowding | 4.0, 1,798 | 1.6, 416 |
| 12 session backends in all, not 50 | 3.9, 1,267 | 1.2, 458 |
| 24 of those, and 15 for flushes | 2.7, 910 | 1.1, 323 |
| No sweep for a first read | 3.0, 900 | 1.0, 399 |

So sessions are a fifth of the trouble. The longest statement of seed 3 at 90,000 rows/s, in three rounds:

| | ms | Flush backends | Rollbacks |
|---|---|---|---|
| As it was | 970, 1,412\*, 640 | 18-20 | 35 |
| A node's share of the load at first follows its part of the running flushes | 722, 1,533\*, 565 | 19-22 | 35 |
| The first bad row turns all guards on | 681, 1,430\*, 693 | 19-22 | 14 |
| Five flush backends a node at most | 555, 1,128\*, 498 | 15 | 36 |
| Four, with both of the others | 505, 848\*, 373 | 12 | 13 |

Only the bound on backends gained in each round, but a fixed one would starve a larger server. So we [paced new flush backends](paced-flush-backends.patch) beyond twelve for all nodes, while requests wait for a core.
On the small set-up the longest statement then took 435, 370 and 446 ms, against 475, 343 and 470, and as many backends were opened. It was not timed at full size, and is left out, as are the other two.

## A burst

2,000 new clients flooded a new table for a second, beside 2,000 that sent 40,000 reference rows a second. The p99 of those was 60, 96 and 82 ms in the first three half seconds.
That is one run\*, whose host took 4 to 8 cores, so the aim of 50 ms is not shown. Nothing was tried for a burst alone.
