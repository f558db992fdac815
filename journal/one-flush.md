# One flush

Unless a line says otherwise, figures are for the reference load: PostgreSQL 18 on 8 cores, three nodes, 4,000 clients and 1% bad rows,
with three runs of each commit in turn. The host was shared, so compare only figures from one line.

## Problem

0.1.0 had grown a mechanism for each load that it met: a flush over arrays, one by `COPY`, a mixer for quiet tables with its own watch for DDL,
a class of backends for large rows, and a memory of recent keys. Each had its own way to read replies and to recover from a failure. Reviews
kept finding one kind of fault, a case that one path handled and another did not. And a load that fell between two mechanisms could be slower than
with merging off.

## The design

- **A plan is written once,** as a statement for one row. `$1` is the row's place in its flush, and its time is `now()` plus that many microseconds,
  so that no two rows share a time. The statement over arrays and the `COPY` are derived from it.
- **A flush is a program:** any mix of tables and of those three encodings, in one transaction. One matcher pairs each reply with the step that caused it.
- **Recovery is one pure function,** `batch.Recover`, from what a flush found to the fate of each row. A simulation drives it with random failures. To check
  the simulation, we made `Recover` send uncertain rows again, and it failed.
- **There is one kind of queue.** A login's quiet tables share one. A table moves out while it is busy, slow or locked. Large rows and stripes of hot keys are only other keys.

It is not smaller. We expected less code than 0.1.0's 7,163 lines, and have over 8,800. The paths became one, but
the waiting room, the guards and the checks of plan-time folding are new.

## Finding a bad row

0.1.0 learnt which row had failed from the seed of `random()` and from the error's context, which depends on the server's language and version. Both are gone.
A failed flush is run again with a statement for each row, and the statement that fails names its row. That row then runs alone, so that its error is the server's own.

A failure wastes a batch, so it should be rare. **Guards** ask, before the inserts, what has lately failed: values, checks, keys and parents. A row that a guard
suspects leaves the batch. A guard is dropped after 16,000 rows without a catch. It rests for 4 s after four misses or eight slow preludes.

| Tried | Result |
|---|---|
| Retrying a failed batch row by row, without adding the guard | Each further bad row failed it again and inflated the measured rate of failures: 14.7% of flushes aborted. With the guard added at once, none did |
| A watchdog that dropped guards by their measured cost | It tripped on the noise of a busy host. Counting misses and slow preludes does not |
| At most 512 advisory locks to claim keys | Large batches fell back to `ON CONFLICT DO NOTHING`, which rules out `COPY`. The limit now follows the node's share of the lock table |
| Eight suspects pipelined behind their flush | Dropped. The fault campaign found an uncertain row that was not the last on its link. They now go one to a round trip, on the flush's backend |

## Rows that wait for a lock

This was replaced by [a simpler design](blocked-rows.md).

A row that waits for an application's lock must not hold up its batch, nor take a backend for as long as it waits. Such rows go to a waiting room and run alone, in turns.
Polls of 3 ms find a freed lock soon, but a row that only polls can starve behind those that queue. So there are long turns too, which double from 50 ms to 16 s.

Twice the proxy's own rows kept each other waiting after the cause had gone, and each time a test that counts failed now and then.

- **Upserts of one key ran alone side by side,** met each other's lock, and so marked the key as blocked again: once 1,237 of 3,000 rows were replayed after the lock had gone.
  Now only one of them has a turn, and its commit sends the others back to their queue. The whole test replays 7 to 9 rows, where it replayed 175 to 214.
- **Flushes that had all failed on keys such as `lower(k)` recovered side by side,** in no common order, and deadlocked: once 64 rollbacks for 5,000 rows.
  They now hand their rows to one stripe. Lock timeouts fell from up to 13 a run to at most one.

## ANALYZE

A table's check failed whenever the server had parsed it again, which `ANALYZE` causes. That cost a flush, and about three errors in the server's log.
Now the check then compares the version itself, through `query_to_xml`, whose query costs nothing until it runs, and the backend keeps the new stamp.

The first version kept the stamp from any check, and all tests passed. The independent check found by reading that it gave wrong answers: `'now'` is the *transaction's* start. So the check before
the rows could take a new stamp, a trigger could come while the flush waited for its lock, and the last check was parsed to the same stamp. 186 of 85,000 clients got an ID that was not theirs.
Only the last check keeps a stamp now, and `TestTriggerJustAfterAnAnalyzeIsNoticed` fails otherwise.

## Exactness

- The server folds expressions when it plans a lone insert with its values, and so may raise an error that a prepared statement would not. A custom plan for each row would be exact and slow.
  Instead the statement computes each such part for every row, as a witness.
- Two batches that start within microseconds of each other give a whole run of rows the same times. Paging by time alone then missed 1 to 25 of 6,000 rows, and none with one flush at a time.
  Holding a batch back for two microseconds for each row of the last changed nothing, so it is chance, as it is directly at such a rate.
- `TestDDL` found rows stored under the policies of a group that their role had just left, in 2 of 712 plays on 15. We blamed the new comparison of versions, wrongly. The check before the rows made
  the backend list its role's groups while the `REVOKE` committed, and the server seems then to keep the old list. A direct insert makes that list only once it has the table's lock. With 1,500 groups
  it failed 50 of 480 times. Tables whose policies name roles now go without that early check, and it failed in none of 480.
- A partitioned parent needs `force_custom_plan`, and a row's own statement takes its table's lock before it reads an enum's labels.
- The last 8,192 values of a sequence go to rows alone, since a failed batch burns values that a client alone would have got.
- A refusal found while planning is relayed only if the table's check passes afterwards. The same went for a timeout, which then lost its context in two runs of the tests.
  We first blamed a busy machine. A change of the table reproduces it, and other tests' DDL, which resets a backend's caches, is the likely cause there. A timeout is now relayed in any case.

## Never slower than not merging

Each shape has an account. Merged rows earn, and failures and false alarms cost. A shape in debt passes through for 0.5 to 3 s. With merging off as the base, in single runs on a busy
machine, the loads that had been cliffs ran at 4 to 14 times its rate. The exceptions were rows of 8 ms (0.94), a load of nothing but bad rows (0.85), and hot keys with a coarse time in their update (0.8 to 1.07).

Studying a new form costs round trips, so studies have an allowance, and a role borrows another's plan. Rows that were over the allowance first ran as replays. With 1,000 tables and 20 roles, thousands
then queued in the pool, whose dispatch became quadratic: 1,300 rows/s. Passing them through gave 7,500, against 2,400 to 3,700 for 0.1.0 (single runs, busy machine).

## What each step gained

| Step | Before | After |
|---|---|---|
| The new flush, saturated, in thousand rows/s | 103, 105, 109 | 105, 130, 128 |
| The same at 70,000 rows/s: p99 | 19-24 ms | 9.5-16 ms |
| The same: database CPU a row | 85-90 µs | 35-40 µs |
| One statement for different `RETURNING` lists, formats and zones, and upserts with deferred foreign keys (7a0d7bd): drawn workload 1, in thousand rows/s | 61-73 | 66-74 |
| Workload 2 | 29-31 | 39-48 |
| Workload 3 | 33-36 | 42-54 |
| Workload 4 | 33-39 | 93-106 |

[batch-size.md](batch-size.md) has the later steps.

## Left

- On a table with over 200 partitions an `ANALYZE` still looks like DDL, and costs each node a flush.
- Attaching a partition to a table with 5,000 gave a p99 of 1.4 s.
