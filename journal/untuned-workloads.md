# What stops the drawn workloads

## Problem

Workloads [drawn from seeds](drawn-workloads.md) reached about 5 times the direct rate and 45% of their bulk ceiling. We aimed at 6 times and 60%.

## Where the database's time goes

`perf` with call graphs, for 3 s on the database's 8 cores, at `d1c7fe5`. Other work shared the host, so only the shares mean anything. They are
percentages of the busy time. Some overlap: a page fault, for one, also counts for the index that caused it.

| Seed | Idle | Storing rows | Of that, index insertion | Foreign keys | Subqueries: guards, mostly | Commit | Page faults | Planning |
|---|---|---|---|---|---|---|---|---|
| 1 | 14 | 59 | 30 | | 2 | 6 | 8 | 1 |
| 3 | 17 | 55 | 24 | 17 | 6 | 6 | 6 | 3 |
| 5 | 14 | 53 | 32 | | 7 | 7 | 7 | 3 |
| 7 | 11 | 47 | 17 | 4 | 10 | 7 | 7 | 5 |
| 8 | 11 | 22 | 14 | | 24 | 7 | 4 | 7 |

On four of the five, storing rows, checking their keys and committing are 58 to 78% of the busy time, and no proxy can spare those. The functions at the top
are `_bt_compare` and the buffer table's hash lookup, which is the look of cache misses in B-trees. With nothing else and no idle time these loads would be 1.5 to 2 times as fast.
But the rest includes the selects, transactions and bad rows, which run one by one and are not in the bulk ceiling.

Seed 8 is the exception, for two reasons:

- **The guard for `CHECK` also tested partition bounds,** and computed the row's time again for each bound: 11% in `interval_mul` alone.
  Bounds are now a guard of their own, which only a row that misses every partition turns on. And guards use the flush's time, so a test of nothing else runs once.
- **A transaction on a table with a domain verified its whole hint,** since `ALTER DOMAIN` leaves no sign. That was 13%, for 2% of the statements. It now verifies
  only types, casts and the like, for all of its names. What that saves on this seed was not measured.

## What was tried

Thousand rows a second, saturated, in three alternating runs on a quiet host. Compare only within a table.

| Change | Load | Before | After |
|---|---|---|---|
| Bounds as a guard of their own | Seed 8 | 97, 108, 109 | 136, 117, 135 |
| | Seed 5, which has hash partitions | 95, 100, 116 | 109, 99, 103 |
| Distance without the wait for a core (below) | Reference row, 2 cores | 94, 89, 90 | 93, 75, 93 |

Both were in one build, but only the first touches a partitioned table, and only the second a busy small primary.

The cores idle for a seventh of the time, so we expected more flushes at once to fill them. They did not: busy time stayed the same, and a row cost more.

| Flushes that may contend for each that runs; a flush's fixed cost, in rows | Seed 1 | Seed 5 | Seed 7 | Database µs a row |
|---|---|---|---|---|
| **0.5; 15** | 98, 88, 105 | 109, 99, 103 | 93, 97, 94 | 64-75 |
| 1.3; 15 | 89, 83, 86 | 90, 91, 89 | 80, 87, 87 | 76-87 |
| 0.5; 50 | 101, 94, 100 | 98, 94, 92 | 90, 92, 96 | 66-75 |

| The same, another time | Seed 1 | Seed 5 | Seed 7 | Reference row |
|---|---|---|---|---|
| **0.5; 15** | 81, 101, 105 | 99, 101, 105 | 90, 103, 104 | 214, 242, 227 |
| 0.25; 15 | 95, 104, 107 | 100, 106, 111 | 101, 105, 117 | 217, 214, 226 |
| 0.1; 15 | 108, 84, 109 | 97, 95, 111 | 107, 100, 109 | 205, 185, 234 |

The optimum is flat. Fewer flushes make a row cheaper and leave more cores idle, in about equal parts. 0.25 gives the seeds 2 to 5% by the median and takes as much from the
reference row, whose p99 rose from 28-34 ms to 34-39. We kept 0.5. The fixed cost hardly matters, because the crowding factor makes up for it.

**Not built: new keys by `COPY`, and only likely conflicts by `ON CONFLICT`.** By seed 7's profile it would spare the arbiter's search (10%), half of the heap's work (3%) and the
arrays (5%). It would add a probe and a claim, which are 26% of the reference row's cost. The prototype found the two forms within 10% of each other.

## A busy server looked far away

A `COPY` needs a second round trip, so it is used only where the server is near. We timed an empty request for that. On a saturated 2-core primary it took from 0.2 to 11 ms,
and on an overloaded test machine never under 18, so that a fault test waited in vain for a `COPY`. The dearer flush was chosen just when the server was short of CPU.

The kernel's least round trip is exact, but ends at the first relay, such as a sidecar. So the estimate is the larger of that and of the least request time less its variation:
waiting for a core varies, and distance does not. It gained no rate that we could measure.
