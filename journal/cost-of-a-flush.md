# What a flush and a replay cost the server

**Problem.** A reference row cost the server 31 to 37 µs, where a bare `COPY` costs 12. We blamed the statements around the rows, the second round trip
and the replays. [cost-of-a-row.md](cost-of-a-row.md) has the earlier attempts, and [above-a-copy.md](above-a-copy.md) the later ones.

Figures are for PostgreSQL 18.6. Unless a line says otherwise they are single runs of 2 s, on 4 cores of a busy host, with two nodes and 1% bad rows.
A scratch extension read the backend's CPU clock after each statement, since `pg_stat_statements` counts waits, and leaves out Bind, `COPY` and failures.

## Where it went

The reference row at 60,000 rows/s, in batches of 58. µs for each:

| Statement | In a flush | Repeated in one backend |
|---|---|---|
| The first, which sets one timeout | 41 | about 2 |
| The table's check | 63 | 7 |
| The test of its sequence | 36 | 5 |
| Claims; guards; IDs | 87; 407; 100 | |
| `COPY` | 752 | |
| The commit, averaged with those that follow replays | 180 | |
| A replay that fails, with all its statements | about 430 | |

**A statement's cost is mostly cache misses,** since dozens of backends take turns on each core. So a shorter statement gains little, and fewer and larger flushes on fewer backends gain much.
Page faults alone were 6 to 7% of two profiles. In saturation a history row's indexes, heap and foreign key take 19 to 31 µs, as they do in a bulk load.

## One round trip

We expected one statement over arrays, with `ON CONFLICT`, to beat claims, a probe and a `COPY` at any size. The two took turns every 0.3 s. µs a row, for the whole transaction:

| Load | Rows a flush | One trip | Two |
|---|---|---|---|
| Reference | 50; 79 | 32.7; 30.4 | 35.0; 31.5 |
| Seed 2 | 43 | 39.5 | 40.2 |
| Seed 4, no key | 23; 35 | 43.2; 37.7 | 44.8; 39.7 |
| Seed 7, `DO NOTHING` | 26; 47; 74 | 52.3; 48.8; 46.9 | 61.4; 54.6; 48.2 |
| Seed 1, a foreign key | 110; 150 | 48.1; 46.2 | 41.4; 38.0 |

On 4 cores it also drew level at 200 rows, where there were keys to find. So [we built it](one-trip.patch), and on 8 quiet cores it lost. Three alternating runs, saturated, in thousand rows/s:

| | Two trips | One trip | Its flushes that rolled back |
|---|---|---|---|
| Seed 2 | 145, 155, 168 | 134, 135, 132 | 1.1-1.6% |
| Seed 7 | 151, 168, 169 | 144, 140, 150 | 1.4-2.0% |

It wrote a tenth more WAL too. So only batches of under 48 rows go in one trip, and only while their table is *crowded*, which takes a run of 32 flushes with several rows each.
On a quieter table CPU does not matter, and `COPY` saves WAL.

## What was built

| Change | Before | After |
|---|---|---|
| A driver that describes before each row had its table checked without a pause. Checks were then a third of a row's whole time apart, and 3 ms at most. So that slow commits pay nothing, it is now half of its time in the queue | Seeds 5 and 6 at 35,000 rows/s: 4,700 and 5,800 checks a second in all | At 55,000: 3,600 and 2,500, with the next line |
| A crowded table is checked ahead of its rows once a second, not each 10 ms | | |
| A flush's tables share one test of the casts, and from three on, one of their sequences | 100 tables: the tests cost 0.71 of what the inserts did | 0.49 |
| No probe for a parent that was found before. A deleted one rolls a flush back, and its shape then trusts none for 10 s | Seed 1 on 8 cores: 59, 55, 49 µs a row | 52, 54, 50, which is within the noise. The probe was 6% of a profile |
| After an `ANALYZE`, the first backend to notice has the others use their prepared query for the version | About 3 ms on each, to plan it | 0.3 to 0.4 ms |
| Up to eight suspects share a round trip and a check | 20% bad rows: 39,000 good rows/s, at 94 µs | 53,000, at 67 |
| A resting shape's suspects go to their sessions, and do not queue for one backend | Only bad rows: 0.85 of passing through; p99 874 ms against 274 | 0.99; 125 against 139. The pool changed meanwhile too |

As a statement of its own, the test of casts cost a lone client about 7 µs of 350. So with one table it is part of the last statement.

Suspects [were pipelined once before](one-flush.md#finding-a-bad-row), and a lost backend then left several uncertain. Now each ends in `ROLLBACK`, and one that gets so far runs again by itself.
That wastes an ID and logs a warning, so it is done only after 32 refusals in a row.

## Rollbacks in a steady load

A rollback delays 100 to 300 rows, so two a second use up much of what a p99 allows. We logged each one's cause.

| Cause | Remedy |
|---|---|
| A small flush or a replay made no claim, and stored a key that a large flush had claimed | They wait for their claims, while any shape of the table makes some. At first we asked only of their own shape |
| A few flushes of one row ended "crowded", and with it that wait. Contested rows then came back as more such flushes, so the state kept itself on | Such a flush does not count just after a large one |
| One such rollback added `ON CONFLICT` behind the probe for 16,000 rows: about a quarter of all rows in two runs | It takes two within 8,000 rows |
| Where keys under `DO NOTHING` repeat too often for `COPY` to pay, each node still tried it for a while after every 16,000 rows, and met the keys of nodes that made no claims | The pause doubles, up to half a million rows |
| A rare kind of bad value outlasted its guard | A guard that is soon needed again lasts twice as long, up to eight times |
| The rival passes through, in its client's transaction | None |

## Together

On 8 quiet cores, with three nodes and 4,000 clients, in three alternating runs of 4 s. "Off" lacks all that depends on a crowded table, the shared replays, the spaced checks and the
warning after an `ANALYZE`. Every audit was clean. The changes that have no figure above were not timed by themselves.

| History seed | µs a row, off | On | p99 in ms, off | On |
|---|---|---|---|---|
| 1, saturated | 64, 53, 52 | 55, 52, 54 | 79, 60, 70 | 72, 60, 70 |
| 5, saturated | 60, 56, 54 | 54, 56, 51 | 75, 64, 65 | 55, 59, 50 |
| Its bad rows | | | 115, 95, 96 | 60, 66, 54 |
| 6 at 100,000 rows/s, with an `ANALYZE` | 64, 62, 62 | 58, 56, 58 | 64, 33, 28 | 37, 25, 25 |
| 4 at 70,000 | 41, 43, 43 | 45, 40, 41 | 9.1, 8.9, 9.5 | 8.8, 7.8, 9.3 |

So loads with keys, or with drivers that describe, gain up to a tenth. The memory of parents again showed no gain beyond the noise. We kept it on the profile's word alone.

## The limit

A 2-core primary got 0.27 of `COPY` in one run, so the aim of 0.7 is missed again. `COPY` stored about 235,000 rows/s there, which is 8.5 µs a row. Another run took 26.5 µs a row, in batches of 170:

| `COPY` | Guards and claims | The 1% that passes through | Replays | Commits | IDs | All other statements |
|---|---|---|---|---|---|---|
| 9.5 | 5.6 | 4.3 | 2.0 | 1.9 | 0.8 | 2.4 |

The aim would leave under 3 µs for all but the first.

## Not built

- **The ID as the tag** would save about 1 µs a row over arrays. But a `setval` during the draw can give two rows one ID, and if one of them is skipped, nothing tells which.
- **Suspects that leave at once.** We took bad rows for the p99. But their p99 was mostly 1.1 to 1.7 times that of all rows, and they are one in a hundred. Only contested rows waited for two flushes, and they now follow their rival at once.
- **Replays as prepared statements** would save a quarter of a replay by our estimate, or 1% of the server. But a generic plan raises some errors later than a client's own would.
- **No probe for keys.** With claims it is 15 to 20% of the server, though it also warms the pages for the insert. No node knows the others' keys.
