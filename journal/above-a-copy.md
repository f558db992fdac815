# What a row costs above its `COPY`

**Problem.** The primary's CPU limits the main job. A history row cost it 40 to 59 µs, and a reference row about 30.
[cost-of-a-row.md](cost-of-a-row.md) and [cost-of-a-flush.md](cost-of-a-flush.md) have the earlier attempts.

PostgreSQL 18.6, 1% bad rows and 1% other work, saturated. A scratch extension read each backend's CPU clock after every statement, commit and abort; its own cost is included.
"Large" is 8 cores, three nodes and 4,000 clients on a quiet machine. "Small" is 5 cores, two nodes and 2,500 clients on a busy one. Each figure is of one run, and all seeds were tuned on.

## Where it went

Large, before the changes, in µs a row:

| | Reference | Seed 2: four indexes | Seed 6: a driver that describes | Seed 1: a foreign key, no unique one |
|---|---|---|---|---|
| `COPY` | 14.7 | 23.0 | 23.4 | 41.8 |
| Rows over arrays | 1.0 | 0.4 | 0.2 | 0.3 |
| Guards, mostly the probe for keys | 5.3 | 5.2 | 6.2 | 1.7 |
| Claims | 1.1 | 1.1 | 1.1 | |
| The commit, which releases them | 1.5 | 1.5 | 1.6 | 0.8 |
| Drawing IDs | 0.9 | 0.8 | 0.8 | 0.8 |
| The bad rows' own statements | 1.9 | 1.6 | 1.7 | 1.4 |
| Settings and checks, for flushes, replays and descriptions | 2.6 | 2.5 | 3.5 | 2.5 |
| What passes through, and commits that write nothing | 4.5 | 6.3 | 5.1 | 5.1 |
| All | 33.5 | 42.4 | 43.6 | 54.4 |

Four of our suspects were innocent:

- **Our look at the parents** is about 1 µs. The server's own check is 16% of seed 1's profile, and multixacts are under 1%.
- **Rollbacks** were at most 0.3% of those flushes, and **forms that miss `COPY`** cost little: where a drawn table went over arrays, its rows cost 39 µs, like its copied neighbour's.
- **The checks' functions** do not show. Each statement costs 15 to 50 µs whatever it says, and their regular expressions are 0.02% of the profile.
- **The large `COPY` message** causes no page faults to speak of: `brk` is 0.08%. The 60 to 140 faults of a `COPY` are mostly first touches of shared memory.

The way down the indexes is 23% of that profile, nearly all in functions that read a page or a buffer's header for the first time.

## What was built

Small. Where variants "took turns", that was every 250 ms within one run, and the figure is the flushes' µs a row.

| Change | Before | After |
|---|---|---|
| **Claims and probes only for the keys that errors have named.** A row that is sent twice is known by its first key | Seed 5, with two keys, in all: 46; large 53, at 128,000 rows/s | 37; large 42, at 158,000. Other changes are in both, but the probe, claims and commit alone went from 15.3 to 8.2 |
| **Rows without a key go in the order of an index** | Seed 1, in turns: 41.4 | 39.5 |
| **Rows are grouped by an indexed column with few values**, such as that of `(event_type, created_at)` | Seed 1, on top of that: 39.5. Seed 2: 35.6 and 36.8 | 38.8; 34.5 |
| Both, as built | Seeds 1, 3 and 20: 40.2, 31.4, 36.8. Seed 1 over arrays: 43.3 | 37.6 to 39.7, 31.5, 35.9; 42.6 |
| **A scope's tables share the check behind their descriptions** | Seed 19, three tables: all checks 4.3 | 2.6 |
| **No claims after 131,000 rows without a race** | Only old keys as bad rows: claims and commit 3.1, 3.1 | 1.5, 1.2, and under 0.9 for the statement that is left. The reference load has races, and gains nothing |
| The guard for input gets only texts | Seed 6, in turns: guards 5.8 | 5.3 |
| A replay's settings in one statement; guards timed in one flush of eight | Seed 1, in turns: settings 1.2 | 1.0. The timing had cost 0.14 |
| Three duplicates may slip past the probe together, not one. Their rivals pass through, so they come at random, and a pair took `COPY` away for 16,000 rows | Reference, large: rows over arrays 1.0, and 4.6 for seed 8 | Not timed by itself. By those figures it saves 0.5 and 2.3. It may cost rollbacks: they were 0 to 0.5% of flushes in the runs below, against 0 to 0.2% |

The node finds a column's few values in each batch, by counting rows that equal the one before. Statistics would be missing for a new table.
The list of indexes is no part of a table's version, so building a plain index still outdates no plan.

A first form of the shared check let a table join only while another's check waited to begin. It saved 0.4 µs, since under load a check is due as soon as the last one ends.
Now a scope runs one at a time, and all who ask meanwhile share the next.

Together, but for the pause in claims and the order over arrays. Large, old and new in turn, in thousand rows/s and µs a row:

| Seed | 1 | 2 | 3 | 5 | 13 | 18 | 19 | 20 |
|---|---|---|---|---|---|---|---|---|
| Before | 102, 59 | 141, 46 | 125, 49 | 128, 53 | 164, 40 | 163, 44 | 161, 43 | 157, 42 |
| After | 105, 58 | 144, 45 | 141, 44 | 158, 42 | 168, 40 | 172, 42 | 164, 42 | 159, 43 |

That is 6% in the geometric mean, and 4% without seed 5. Every seed gained, but only seeds 3 and 5 by more than runs of one build differ. The host disturbed the reference's pair.

## What failed

| Idea | Result |
|---|---|
| Copy in falling order of IDs, so that neighbouring flushes write further apart | 39.6 against 39.5, and 37.0 against 36.8 |
| Each flush visits the groups in another order, so that they do not queue at one page | 39.7 against 37.6 |
| [Replays as prepared statements](prepared-replays.patch) | 0.1 to 0.3 µs a row. A generic plan raises some errors at another step, which is too much to prove for that |
| Other words for the probe: equality for the range, no `LIMIT` | With no node, 4.5 to 4.6 µs against 4.7. A `CHECK` costs 0.12 |
| Two round trips from 16 rows on, not 48 | 0 to 6% less in six comparisons, but a part of that is the larger batches that slower flushes get. Latency was not compared, so it stays |
| One round trip up to 100 rows | 1% less to 4% more |

## The limit

The aims of 9 times direct for the reference and 6.6 for the seeds need about a fifth and a tenth more. Our estimate, from the first table, of what a reference row must cost in this design:

| `COPY` and IDs | Probe | Claims and commit | Bad rows' statements | Other work's own statements and commits | Sum | Measured |
|---|---|---|---|---|---|---|
| 16.1 | 4.7 | 2.6 | 1.9 | 2.3 | 27.6 | 33.5 |

So all of the node's settings and checks together are under a fifth, in some fifteen statements of which none is over 0.8 µs. Most of them keep a promise.

The rest is the server's. The same `COPY` costs 8.3 µs a row on 2 cores and 14.7 on 8, where pages move between the cores' caches and more memory is touched for the first time.
And a saturated server idles for a fifth of the time. A `COPY` of seed 2 took 3.2 ms of CPU, slept for 1.9, and waited 2.6 for a core (small). The sleeps are for pages. A leaf holds about 400 IDs, so
a batch of 200 always shares one with its neighbour, in whatever order it goes. Only batches of many hundreds avoid that, and 4,000 clients cannot fill eight cores with those.

The widest drawn workloads have up to 6% of other work. In six of eight that we profiled it took 18 to 30 µs a row, which is a quarter to over a third of the server. We found no cliff in their flushes.

## A 2-core primary, and a table on disk

The share of `COPY` on 2 cores had been put at 0.63 for the previous release, with no other work, and then at 0.27. That was no regression. On a quiet machine, after 6 s of warm-up, with clean audits:

| Reference row | `COPY`, thousand rows/s | Previous release | Now | Share of `COPY`: release, now | µs a row now |
|---|---|---|---|---|---|
| 2 cores | 219 | 28 | 81 | 0.13, 0.37 | 24 |
| The same with no other work | 226 | 76 | 93 | 0.33, 0.41 | 21 |
| The same on a busy machine, after 4 s | 144 | 67 | 73 | 0.46, 0.51 | 25 |
| A table read from disk; `COPY` with 64 writers | 59 | | 55 | now 0.93 | 68 |

We could not reproduce the 0.63. The share depends much on the host, which slows `COPY` more than it slows the nodes' rows.

The disk's aim of 0.8 is met. The 0.7 on 2 cores is missed, and out of this design's reach. It allows 13 µs a row, where the `COPY` took 8.3, the probe 3.6, claims and commit 1.9, and the bad rows' own statements 1.5.
The changes above gained nothing there: 88,000 rows/s before and 87,000 after. Prepared replays would add about 1%. [Three earlier attempts](cost-of-a-row.md#the-targets) did no better.

## Not built

- **One queue for clients whose ORMs set `search_path` or `IntervalStyle`, and for those that do not.** Seed 12 has batches of 89 for that, and we estimate 8%. But a form would be studied without
  its client's setting, and the text of a default can then mean something else. A table is seldom written through two ORMs.
- **Sorted random UUIDs.** They would follow their index, but then be less random to whoever sees the rows.
