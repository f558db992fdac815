# Isolating bad rows

This design has been replaced: see [one-flush.md](one-flush.md).

## Problem

One bad row aborts its statement, and at 1% nearly every batch of 300 has one. Halving such batches costs
more than not merging saves.

## Design

The proxy never judges a row. It only picks rows to replay alone, so every mechanism may be wrong.

1. Each row seeds `random()` with its ordinal, and the seed outlives the abort. One query then names the row.
   The rows before it commit by themselves, so no row runs more than about twice.
2. The error's SQLSTATE turns on a guard for that kind of row, until the shape has been clean for 5 s. Clean
   traffic pays for no guard.
3. Halving remains for failures that name no row.

## The guard against duplicates

No proxy; 8 connections, 500 clean rows a statement, three runs of 3 s.

| Guard | Thousand rows/s | Backend CPU, µs a row |
|---|---|---|
| None | 304, 351, 317 | 14.9-17.0 |
| `ON CONFLICT DO NOTHING` | 231, 276, 246 | 20.3-24.5 |
| The same with the natural key as target | 287, 292, 284 | 19.3-19.7 |
| A scalar subquery that probes the natural key | 327, 317, 336 | 16.2-17.3 |
| The table's CHECK, for comparison | 335, 344, 331 | 15.2-15.9 |

The first version (`29c285a`) used the bare clause, on a noisy trial that had shown no difference. The clause
also searches the primary key's hot last page, and logs a confirmation for each row. Through three proxies
with 1% bad rows, the probe took the database from 36 to 28 µs a row (separate runs). A probe cannot see batch
mates or other nodes' open batches, and needs SELECT. So the clause stays as the second step, for one second
after a duplicate has got past the probe. With 0.2% contested keys, 0.9% of flushes abort.

## Blocked rows

A flush waits 25 ms for a lock. After one blocked row the shape waits only 2 ms for a second, so that a batch
with many blockers does not pay for each. With keys held for seconds at 70,000 rows/s, bystanders had a p99 of
11.5 ms and a p99.9 of 33 ms, against 10.5 and 15 without.

Wrong guesses, both found by the differential suite:

- That a lock timeout without a context is always the table's lock. The second waiter for a row has none
  either, and one such upsert stalled its whole shape.
- That a failure at the last row of a table with a foreign key could not be told from the key's own check.
  The context quotes the check's query.
