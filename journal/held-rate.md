# The rate that holds a p99 of 25 ms

PostgreSQL 18 on 8 cores, three nodes with default settings, 4,000 clients, 1% bad rows and 1% other work. Each figure is one run. Where variants are
compared in one table, they took turns each second within that run, and a cell is the median of the turns' second halves.
Hosts differ, and one that steals processors made the same build four times slower, so `carpoolbench` now prints `stolen`.

## What breaks the p99

The reference row saturated at 185,000 rows/s, or 6.9 times direct. History seed 401 saturated at 117,000, or 5.2 times. Each then got 0.78 of that for 70 s.
The p99 of each 4 s, in ms:

| Load | Server busy | Before the checkpoint | As it begins | Later in it | Whole run |
|---|---|---|---|---|---|
| Reference, 5.3 times direct | 73% | 21-35 | 132 | 22-30, then 367 | 164 |
| The same with `wal_compression = lz4` and `max_wal_size = 32GB` | 67% | 13-25 | 67 | 29-54, then 360 | 84 |
| Seed 401, 4.0 times direct | 89% | 22-35, after 166 at first | 150 | 39-83 | 64 |

- As a checkpoint begins, a row costs the server a tenth more, and there is too little spare CPU to drain the backlog quickly.
- The second run was already faster before its checkpoint, so the settings' gain is uncertain. `check` only suggests trying them.
- The stall near the end of both reference runs was an automatic `ANALYZE`; see below.

## An `ANALYZE` stalls everyone

We had guessed at the disk's write-back, or at the load generator's own memory. With the server's log beside the p99 of each second, every stall outside
the checkpoint's first two seconds came with an automatic `ANALYZE`: 118 ms in one run and 134 in another, where other seconds had 12 to 25. A third run had a busy host, and shows nothing.

`pg_stat_statements` around a single `ANALYZE` (`--event analyze`) showed why. Each flush backend plans its checks again, and each session backend fails its check and is swept. That is
about 5 ms for each of 90 backends, all at once. So the stall grows with the number of warm backends, and not with the rate.
A count of each statement's CPU later found [a larger cost, which is gone](disturbances.md#analyze).

## What the server alone can hold

`--paced-bulk 150` sends ready-made `COPY` batches on 12 connections at a fixed rate. It has no proxy, no time to gather, no bad rows and no other work. One run of 70 s each:

| Load | Thousand rows/s | Times direct | p50, p99 and p99.9, ms |
|---|---|---|---|
| Reference | 162 | 6 | 4.5, 12, 35 |
| History seed 1, with a foreign key | 121 | 6 | 6.9, 1,964, 2,075 |
| Seed 2 | 153 | 6 | 5.6, 502, 590 |
| Seed 4 | 175 | 6 | 5.0, 33, 121 |
| Seed 4 | 120 | 4.1 | 5.5, 14, 114 |
| Seed 6 | 133 | 6 | 5.8, 14, 39 |

The direct rates are from short runs on another host. In such runs bulk gets 10 to 13 times direct, but over 70 s, with grown indexes and a checkpoint, it holds 6 times on only two loads of five.
Other sizes of batch were not tried. In the checkpoint's first seconds the disk takes about 600 MB/s, eight times the usual.

## Before and after batches were priced for the whole node

Before, one run a figure; a star marks a busy host:

| Load | Measure | Thousand rows/s | Multiple | p99, ms |
|---|---|---|---|---|
| Reference row | Held | 84, 78\* | 3.2, 2.8 | 15, 16 |
| | Not held | 143, 87\* | 5.3, 3.1 | 164, 44 |
| | Saturated | 185, 114\*, 129\*, 186 | 6.9, 6.7, 4.8, 6.6 | 40, 67, 70, 45 |
| The same, previous release | Held | 42 | 1.6 | 9 |
| | Not held | 60\* | 2.1 | 60 |
| | Saturated | 50\* | 2.9 | 303 |
| History seed 403 | Held | 67 | 3.1 | 12 |
| Seeds 401, 402 and 403 | Not held | 91, 40\*, 71\* | 4.0, 2.4, 3.1 | 64, 53, 26 |
| Seeds 401, 402 and 403 | Saturated | 117, 85\*, 112\* | 5.2, 5.1, 5.2 | 81, 102, 78 |
| Seed 402, previous release | Saturated | 45\* | 2.7 | 313 |

[The manual](../docs/performance.md) has the figures after. On the way, with seeds that were tuned on, seed 6 held 4.3 times at 19.5 ms. Seed 4 had a p99 of 60 ms at 120,000 rows/s,
then 32 with fewer backends, and 52 at 130,000. Seed 2 had 26 at 85,000 before, and 31 at 100,000 after. In the calm seconds of these the p99 was mostly 12 to 22.
What is left is the checkpoint's first three seconds, and the first `ANALYZE`, whose second still had 78 and 101 ms.

The builds before and after then took turns on seed 613 at 90,000 rows/s. That decided nothing: in five runs of six the host took 1.5 to 11 cores. The p99 was 326, 26,132 and 3,187 ms before,
and 25,182, 9,708 and 141 after. Only the first of those runs had a quiet host.

## The limit

A saturated reference row costs the server 31 to 37 µs, so 6 times direct needs 80% of its cores. In its profile the processors idle for 22%, and the first entries are the way down
an index: `_bt_compare` 6.7%, hash look-ups 5.0%, `_bt_checkpage` 2.4%, `PinBuffer` 2.2% and `LWLockAttemptLock` 1.9%. About two flushes at a time wait for a page.

## A flush's fixed cost

The [size rule](batch-size.md) took that for 15 rows. A cell has the p99 in ms, and the server's µs for a row:

| Taken as | 70,000 rows/s | 140,000 | Saturated, with thousand rows/s |
|---|---|---|---|
| 8 | 6.1, 51 | | |
| 15 | 7.9, 42 | 17.5, 41 | 47, 39; 176 |
| 30 | 10.7, 37 | | |
| 40 | | 16.3, 33 | |
| 60 | 12.2, 33 | | 41, 34; 175 |
| 80 | | 23.4, 31 | |
| 150, 160 | | 54.9, 29 | 44, 32; 154 |

So the cost now counts up to twice, as the running flushes go from two to four. That form was not timed against the old by itself. By the first column a flush costs
about 650 µs, and no size gives 5 ms on 30% of the CPU: that needs a cheaper flush.

With several tables batches are still too small. Seed 402 kept the server 76% busy at 40,000 rows/s, with 6 rows a batch. That led to [a price that follows the server's whole load](price-of-a-flush.md).

## Cold start

The p99 of each first 250 ms, at 70,000 rows/s:

| Design | ms | Backends |
|---|---|---|
| Each waiting request opens a backend | 590, 630, 566, 441, 275, 75, 8 | 117 |
| **Two cold backends at a time, and one more for every four at work** | 325, 229, 78, 8 | 105 |
| The same, and flushes that start at two and grow ([patch](flight-window.patch)) | 398, 341, 192, 13 | 100 |
| That, with one cold backend at a time and larger batches | 309, 257, 97, 7 | 85 |

The window on flushes gained nothing, saturated at 176,000 against 184,000, and failed the simulation of 64 cores, so it was dropped. The aim of 50 ms is missed.
With 100 tables, one node still takes 2.3 s to catch up with 8,000 rows/s, and opens its whole budget.

## Hot keys

Counters, saturated, with no other work. Direct connections gave 19,000 on another host. A cell has thousand rows/s, the p99 in ms and the server's µs for a row:

| Stripes | Most rows a batch | Usual commits | Commits of 3 ms |
|---|---|---|---|
| **4** | | 88, 274, 37 | 71, 258, 37 |
| 4 | 128 | 79, 175, 40 | |
| 4 | 256 | 74, 266, 40 | 64, 239, 35 |
| 8 | | 109, 306, 51 | 78, 405, 52 |
| 8 | 128 | 118, 199, 48 | |
| 8 | 256 | | 73, 345, 50 |

We guessed that large batches were slow because one key's versions pile up in a transaction. A cap alone gained no rate, so they are not. Eight stripes gain 10 to 34%, for a third more CPU and mostly
a longer tail. They stay at four until a load with several such tables has been timed.
