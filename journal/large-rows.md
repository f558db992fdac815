# Large rows

Large rows still have a queue of their own, but no longer their own backends: see [one-flush.md](one-flush.md).

## Problem

Rows of 1 MB ran at 0.71 times the rate of direct connections, and rows of 32 KB at 0.94. Rows over 64 KB were replayed, on a quarter
of the backends. Smaller ones shared their shape's queue.

We suspected the proxy's copies. But it spends 2 ms on a megabyte, no more than PgBouncer, and the database 12 ms. Most backends wait to
extend the TOAST table or to write WAL. Those waits are shared, so the rate follows the number of backends, most of all when the disk is slow.

The worse fault was one that no scenario showed. Under a flood of 32 KB rows a small row waited behind all of them. Under a flood of
larger ones a small *bad* row did, in the queue for replays.

## Method

PostgreSQL 18.6 on 8 cores, and three proxies or three PgBouncer 1.25.2 on 4, each with 24 backends. The machine was so busy that
repeats of one run differed twofold. So all targets stayed connected, and took turns of 0.1 to 0.7 s on one table, 5 to 20 times. A ratio is the
median over those rounds, against PgBouncer. Only figures of one line compare.

At first the table was truncated every third round. That made each flush backend check it again, and we wrongly concluded that arrays
cost the server 3 ms a megabyte.

## Options

| Design | 32 KB | 100 KB | 1 MB | Verdict |
|---|---|---|---|---|
| As it was | 0.71-0.98 | 0.66-0.72 | 0.63-0.97 | |
| Merge up to 2 MB in the same queue | | 0.84 | 0.87 | Small rows waited 130 ms |
| Replay from 16 KB, on 16 backends | 0.76 | 1.01 | 1.01 | Twice the database's CPU at 32 KB |
| Replay from 64 KB, on 12 | | 0.82-0.89 | 0.82-1.21 | One locked table would hold half of the backends |
| A line of their own, by COPY | | 0.90 | 0.62 | A second round trip, and no longer wait for locks |
| A line of their own, as the clients' statements in mixed batches (commit `d8f4f77`) | 1.16 | 1.00 | 0.86-0.92 | Its check made a lone client's 32 KB rows 0.79, against 0.93 |
| **A line of their own, in arrays, on 12 backends** | 1.33 | 1.03 | 0.80-0.95 | Kept |

Flushes give up on a lock, so they can have many backends where replays cannot. Sixteen were no clear gain over twelve, and would
leave none spare. Batches of 100 KB were too small, and 256 KB and 1 MB about equal.

## Result

| Payload, clients, values | Before | After | A small row's median, ms | A small bad row's |
|---|---|---|---|---|
| 8 KB, 512, binary | 1.57 | 1.62 | | |
| 18 KB, 512, binary | 1.10 | 1.36 | | |
| 32 KB, 512, binary | 0.84 | 1.45 | 123, then 7 | 122, then 3 |
| 100 KB, 256, text | 0.56 | 0.99 | 4, then 6 | 143, then 2 |
| 100 KB, 256, literals in an unnamed statement | 0.42 | 0.90 | | |
| 300 KB, 128, simple query | 0.81 | 1.14 | 4, then 6 | 122, then 2 |
| 1 MB, 64, binary; twice | 0.80, 1.11 | 0.95, 1.05 | 6, then 8 | 154, then 2 |
| 8 MB, 32, binary | 1.08 | 1.03 | 12, then 12 | 733, then 4 |

In the second run of 1 MB, 32 direct connections reached 1.23, so the proxy is still at 0.85 of those. Eight clients reach 0.82 with 32 KB
and 0.93 with 100 KB, against 0.79 and 0.98 before. With one row in 2,000 at 1 MB and 30,000 rows/s, the others' p99 was 31, 9, 13 and
64 ms before, and 18, 9, 13 and 64 after.

Only the literals were limited by the proxy. With the new line they reached 0.50, at 2.1 ms a row, most of it in the search for clock
words. That now looks at whole words only around "now", "row" and "day", and a row takes 0.6 ms.

## Where the line does harm

Counters with Zipf keys and 32 KB payloads kept their rate, but p99 rose from 150 to 870 ms: 36 flushes queued for the same keys. So
the line closes when upserts contend. That load still ran at 0.70 to 1.10 of its old rate in four sets of runs, and we did not find out why.

A row over 64 KB at first stayed parked while its table was locked, and was sent again and again. Two fault tests that expect it
to wait as a replay failed, and it now does.
