# What a good row costs the server

**Problem.** Saturated, drawn workloads got about 0.36 of the bulk ceiling, and the aim was 0.7. We took the cause to be that most of
their rows could not go by [`COPY`](flush-form.md#copy-as-a-second-form). That guess was mostly wrong.

All figures are for PostgreSQL 18.6 on busy hosts. Two runs of one build differed by up to half, so where we could, the
variants took turns within one run. Compare only within a table's line, or within a column of the table for the bare server.

## Where the time went

Stacks from `perf`, before these changes: 4 cores, two nodes, 3,000 clients, 1% bad rows. Percent of the server's CPU. The seeds have since changed.

| | Reference | Seed 1 | Seed 3 | Seed 5 | Seed 6 |
|---|---|---|---|---|---|
| Index inserts | 28 | 27 | 13 | 22 | 30 |
| Other index searches: probes, `ON CONFLICT`, reads | 19 | 11 | 8 | 8 | 15 |
| Foreign keys | | | 9 | | |
| Heap, TOAST and JSON input | 11 | 10 | 4 | 5 | 9 |
| Parsing and planning | 4 | 7 | 26 | 22 | 5 |
| Each statement's messages, start and end, and commits | 22 | 30 | 24 | 28 | 25 |
| All, in µs a row | 24 | 51 | 118 | 83 | 47 |

Claims and their release were 5% of the reference. In seeds 3 and 5, transactions that passed through kept failing their check.
In two later loads, foreign keys took 19 and 25%. The server checks each row by a query of its own, in a bulk load too.

## The forms, without a node

The reference row with skewed keys, sorted unless the line says otherwise. The forms took turns every 50 ms. Backend µs a row, and thousand rows/s:

| Form | 4 cores, 6 writers, 200 rows | 8 cores, 12 writers, 300 rows | 8 cores, 24 writers, 80 rows |
|---|---|---|---|
| `COPY` | 11.7, 229 | 11.6, 414 | 17.7, 266 |
| Arrays | 12.1, 223 | 12.8, 394 | 18.6, 259 |
| Arrays with a probe inside, and no claims | 13.9, 205 | 14.5, 368 | 20.2, 247 |
| Claim, probe, `COPY` | 15.8, 186 | 15.6, 359 | 22.5, 241 |
| The same, unsorted | 16.7, 181 | 16.3, 356 | 23.2, 250 |
| `ON CONFLICT` with the tag | 16.0, 181 | 16.7, 315 | 23.5, 217 |
| The same, unsorted | 16.5, 180 | 17.0, 331 | 24.5, 221 |
| Sorted, with the ID as the tag and a plainer check | 14.8, 193 | 15.9, 344 | 22.3, 233 |
| `ON CONFLICT` with no target | 17.1, 169 | 18.4, 289 | 26.3, 204 |

So arrays are within a tenth of `COPY`, and a logical slot costs little. **Any way of finding duplicates adds 2 to 9 µs**, and many
small flushes add half. With duplicates, the best form that is safe against races reaches about 0.74 of bulk in CPU, before a single replay or read.

## What was built

Through two nodes on 3 cores, with the change turned on and off every 0.4 s. Server µs a row:

| Change | Off | On | Also |
|---|---|---|---|
| Rows in the order of their key | 34.9 | 34.1 | |
| `RETURNING` from the node's cells, in five runs of three loads | 67, 47, 122, 78, 117 | 63, 41, 129, 81, 111 | Within the noise: a load that copied nothing either way gave 44 and 41 |
| `COPY` for `DO NOTHING`, with 10% old keys | 29.0 | 31.2 | 16% less WAL |
| `COPY` for `DO UPDATE`, likewise | 29.4, 39.6 | 30.3, 41.7 | 14% less WAL |

Then old and new builds in turn, with 8 cores, three nodes and 4,000 clients. The host withheld much CPU, least in the last runs, which favours the new build.

| Load | Old, µs a row | New | Old, thousand rows/s | New |
|---|---|---|---|---|
| Reference | 50, 44, 34 | 44, 34, 35 | 119, 123, 189 | 139, 186, 170 |
| The same with `wal_level = logical` | | 43, 46, 35 | | 141, 118, 172 |
| `DO NOTHING` | 64, 43, 39 | 53, 40, 29 | 47, 114, 140 | 84, 140, 220 |
| `DO UPDATE` | 90, 40, 47 | 59, 41, 33 | 41, 149, 118 | 75, 138, 184 |
| Upserts whose keys are all new, so that the probe stops | 66, 30, 37 | 26, 24, 19 | 49, 201, 135 | 219, 195, 296 |

Behind a probe, `COPY` thus costs a small server 3 to 8% more CPU at much the same rate. We kept it for the WAL, for its 8 to 14% on the bare
8-core server, and because the probe is how a node learns that it can do without one. The clear gain is that last line.

- **A slow state kept itself on.** In the third run of `DO UPDATE`, 3.1% of flushes aborted and the WAL was as large as without `COPY`.
  Our reading: a node that has given up copying claims no keys, and so fails the others' copies, and each tried again on its own count of rows.
  They now all try again as a second begins. We did not reproduce the state, so the cure is not measured.
- **A copied row skips its clause**, and with it the tests of rights, of the target and of the replica identity. So the clause runs once with no row.
  A value of `SET` is tested even without a conflict, so it must equal the one that the row inserts.
- **An ID is drawn only for a row that passes the guards**, or each old key would use two.
- The node writes `jsonb` as the server would, but rounds nothing, and writes a client's time as text only in UTC. `TestServerReturnsTheEcho` compares it with the server.

## The targets

A table read from disk got 1.11 of `COPY` with 64 writers, in one run; the target is 0.8.

**A 2-core primary missed its 0.7.** It got 0.23 to 0.35 in three runs of 3 s, after only 2 s of warm-up, with the server 95% busy. In separate runs
a row cost 34 µs; 33 without the reads and transactions; and 20.5 without the bad rows too. So guards and replays take over a third, and the rest is
in flushes of about 100 rows, with 70 to 155 backends.

| Attempt | µs a row |
|---|---|
| As it is | 35.0 |
| One round trip, with `ON CONFLICT` in place of claim and probe | 33.8, with five aborts to one |
| A probe without claims | 37.3: races abort flushes, and `COPY` is given up |
| Eight backends a node, and so flushes of 550 rows (a separate run) | 31.8, at two thirds of the rate |

What is left: cheaper replays, fewer and larger flushes on a small server, and the ID as the tag (5 to 7% of a statement over arrays).

One drawn load aborted 5 to 10% of its flushes. A literal too large for a bigint is a numeric, so no guard compared it with its column. The screen of values now does, and aborts fell from 5.2% to 0.0%.
