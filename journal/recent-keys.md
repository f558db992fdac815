# Remembering keys instead of probing for them

This design has been replaced: see [one-flush.md](one-flush.md).

## Problem

With 1% bad rows a row cost the database 22 µs, against 17 when all were clean. Only a quarter of the bad rows are
duplicates, but the [guard against them](bad-rows.md#the-guard-against-duplicates) searches an index for every row. Partitioned
tables and roles without `SELECT` have no probe. They used `ON CONFLICT DO NOTHING`, which costs more and rules out COPY.

## Options

No proxy; 7 connections, 300 clean rows a statement, on a busy host. The forms took turns every 100 ms on one table, so that
its size and the host's load were the same for all. Backend CPU in µs a row:

| Guard | Reference table, by COPY | IDs left to the default | Partitions and a foreign key |
|---|---|---|---|
| None against duplicates | 12.3-12.8 | 17.1 | 23.6 |
| `ON CONFLICT DO NOTHING` | | 24.5 | 30.8 |
| A probe | 15.7 | | 28.4 |
| A probe, with the rows in key order | 15.7 | | 27.8 |
| The same without `LIMIT 1`, and with arrays for a reply | 15.7 | | |

No wording made the probe cheaper: its time is cache misses on the way down the index. A probe through a partitioned table would
also lock every partition, so that one locked partition would stop all rows.

So the node keeps the hashes of the keys that it has stored, and replays a row whose key it knows. Through three proxies with
1% bad rows, three runs each in turn:

| Scenario | Thousand rows/s, before | after | Database µs a row, before | after |
|---|---|---|---|---|
| `bad1` | 231, 271, 259 | 265, 265, 274 | 25, 21, 22 | 19, 19, 18 |
| `partitioned` | 119, 136, 136 | 149, 122, 142 | 52, 46, 46 | 37, 44, 38 |
| `insert-only` | 91, 100, 108 | 120, 97, 107 | 47, 42, 40 | 24, 28, 26 |

The CPU saved is clear. The rates rose by less than their spread, since [page locks](database-limits.md) took over.

**The benchmark suits this design.** Its duplicates are retries on the original's connection. A duplicate that is old, or comes
through another node, aborts a flush, and the shape returns to the server's guards for 250 ms, doubling to 32 s. Such a load
gains nothing, and pays one abort for each of those periods.

## What failed

The first version trusted the memory for any batch. Dozens of differential cases then merged nothing, because they empty their
table and insert the same keys again, and so would a table of locks or jobs. Only the server can tell that a key has been
deleted. It now guards small batches, batches in which many keys seem known, and one flight in 32; a known key that it stores
ends the trust.

We had thought of remembering parents too. Their probe costs 2 µs and reads only the index, so we left it.
