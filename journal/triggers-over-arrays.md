# Less work for rows with triggers, updates and calls

## Problem

Four of [nine forms](merging-stored-code.md#measurements) missed 2.5 times direct. Each row had a statement of its own, whose start costs the server as much as the row.
Updates and calls had no guards, so 9 to 17% of their flushes rolled back, and their batches were cut to 20 to 40 rows.

## Changes

PostgreSQL 18 on 4 or 5 shared cores, 1% bad rows, one run of 2 or 3 s each. The host's speed varied by a tenth, so the last line is at the edge of what shows.

| Change | Form | Before | After |
|---|---|---|---|
| Row triggers over arrays, with [a channel's name as text](bugs/channel-was-taken-for-a-time.md) | `notifying` | 253 µs a row, 42% of flushes aborted | 51 µs, 0.1% |
| Guards for what `SET` assigns, with [stripes that are halved](folding-repeats.md) | `increment` | 26,000 and 47,000 rows/s; 16 and 11% aborted | 77,000; 0.8% |
| Guards for the arguments that a function's first insert stores | `appended` | 89 µs, in batches of 23 | 66 µs, in batches of 239 |
| What functions drew is returned by the call itself, or by the next row's insert | `audited` | 49 µs in the row's statements | 43 |

Two more were not timed by themselves. A counter's flush now takes its turn after its guards, so the turn no longer spans a round trip. And rows with statements of their own are sorted by `TimeZone`, since each change took a statement.

## At full size

Commits 46c2695 and 6172548 took turns on 8 cores, for one run of each form. The second also has other work on batch sizes and sessions, but not the two fixes of the next section.
[The last section](#beside-direct-connections) has its multiples. On an earlier build and another host, `audited` had got 2.2.

| Thousand rows/s | `audited` | `appended` | `tallied` | `increment` | `heartbeat` | `notifying` | `computed` | `uuid7` | `looked-up` |
|---|---|---|---|---|---|---|---|---|---|
| Before | 53 | 55 | 32 | 37 | 112 | 26 | 76 | 132 | 69 |
| After | 61 | 78 | 75 | 90 | 96 | 127 | 62 | 73 | 41 |

The host stole processors during the last three runs of the new build, and not during the old one's, so those columns compare nothing.
Run again in turn on 5 cores, `computed` went from 69 to 86, `uuid7` from 86 to 88 and `looked-up` from 53 to 57.

## What the gains cost

- With guards, batches of `heartbeat` grew from 40 rows to 200, and so met each other on evenly used keys. After one full timeout, the short waits that follow made more flushes fail: 16% in one run, which was slower than
  without guards (96,000 rows/s against 112,000). A queue that has seen a key twice now waits as one with hot keys does. Most runs never entered that state, so two clean ones since prove little.
- Flushes of under eight rows skipped the guards, so their duplicates rolled back 6 to 10% of all flushes. Guarding them while the table counted as crowded gained nothing, since lone rows end that.
  Guarding them beside other flushes' claims left 1 to 2%, at the same rate.

## Which triggers cannot tell

We had given up one statement because an `AFTER` trigger sees later clients' rows. But the proof already refuses a trigger that reads its own table. What is left:

| It could tell by | So a statement for each row if it |
|---|---|
| A transition table, which a trigger for each row may have too | Has one |
| Updating a later row by its key | Writes its own table |
| A foreign key from what it appends to a later row, or from an earlier row to that | Writes while its table is a parent, or writes a parent |
| Acting for a row that a guard's `ON CONFLICT` then leaves out | Acts `BEFORE` |

All triggers of a statement run in its last row's `TimeZone`, so each zone gets a statement.

## Not built

- **Audit triggers over arrays.** `lastval()` must give each client its own audit row's ID. Nothing of ours can run between two rows' triggers, and other backends draw in between, so the IDs cannot be counted off.
  That keeps `audited` the slowest form: its insert takes 42 of the server's 71 µs.
- **Savepoints,** to keep the work ahead of a bad row. They need a `COMMIT` statement, and without one an error proves that nothing was committed. Guards remove most of the same waste.

## Beside direct connections

4,000 clients send 1% bad statements and 1% other work, on [the usual machine](../docs/performance.md#method). A multiple is of the best of 32, 64 and 128 direct connections; the target is 2.5.
Each line is **one** run of 3 s, with a clean audit. Runs differ by a tenth or more, so `audited` and `looked-up` may miss the target on another day.

| Form | What it is | Thousand a second | Multiple | Server µs for each | p99, ms |
|---|---|---|---|---|---|
| `uuid7`\* | A default of one's own | 73 | 5.2 | 72 | 93 |
| `computed`\* | A trigger that computes | 62 | 4.5 | 68 | 135 |
| `notifying` | One that notifies | 127 | 56 | 47 | 57 |
| `tallied` | One that counts, on hot keys | 75 | 3.9 | 77 | 171 |
| `audited` | One that appends, and draws an ID | 61 | 2.6 | 102 | 147 |
| `appended` | A call that inserts | 78 | 2.9 | 75 | 124 |
| `looked-up`\* | A subquery in `VALUES` | 41 | 2.6 | 120 | 359 |
| `heartbeat` | An `UPDATE` by key | 96 | 3.3 | 65 | 166 |
| `increment` | The same on hot keys | 90 | 4.6 | 71 | 241 |

\* The host was busy with others' work, which slowed direct connections too.

Upserts that [fold](../docs/merging.md#hot-keys) (`counter`) reached 144,000 a second with a p99 of 66 ms. That is 9.5 times 64 direct connections, the only count tried there.

```sh
bin/carpoolbench run --no-bulk --direct 32,64,128 --step 1s --warm-up 3s --duration 3s --form audited
```
