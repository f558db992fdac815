# The form of a flush

The flush has since been rewritten, and keeps these two forms and the check for DDL: see [one-flush.md](one-flush.md).

## Problem

Once rows are merged, the database's time goes to the rows themselves and to page locks. The form of the
statement decides both, and it must also tell whose row is whose.

## Forms, without a proxy

PostgreSQL 18.6 on 8 cores, 8 connections, 500 reference rows a statement, random keys, three runs of 3 s.

| Form | Thousand rows/s | Backend CPU, µs a row |
|---|---|---|
| `ROWS FROM (unnest ..) WITH ORDINALITY`, IDs drawn first | 173, 311, 276 | 15.2-19.5 |
| `unnest` in a subquery's select list, IDs drawn first | 255, 350, 300 | 14.0-17.1 |
| The same without RETURNING | 300, 366, 309 | 13.5-16.0 |
| The same with RETURNING, the tag and the seed | 304, 351, 317 | 14.9-17.0 |
| The same, IDs left to the default | 130, 141, 117 | 15.1-16.1 |
| Binary COPY | 388, 368, 385 | 12.3-12.7 |

- `ROWS FROM` stores each array in a tuplestore first. The select-list form does not, and pads short arrays
  with NULL, which lets an unused array go empty. We chose it.
- The tag and the seed cost less than the noise. We had planned a second path that matched by position, and dropped it.
- Drawing IDs first more than doubles throughput. A role without a right on the sequence cannot.

## Values

The first idea was to convert every value to binary in the proxy. That would have made us a second parser
of timestamps and numerics. Instead each column has a text array, which the statement casts row by row, and a
binary array, and a value goes in the one of its own format. Formats then never divide a shape, and a bad text
value fails at its row, where the seed names it. Only integers and UUIDs are rewritten, so that widths
merge and upsert keys compare. Binary arrays cannot nest, so they are joined and sliced.

## COPY as a second form

With the proxy in front, saturation stayed near 60% of the bulk ceiling, and a quarter of the database's
samples were wake-ups from lock waits. COPY extends the table in bulk and writes one WAL record a page. It
returns nothing, but for `RETURNING id` the proxy already knows the drawn ID.

Three proxies, 4,000 clients, alternate runs of 4 s. The host was busy during the third pair.

| | Arrays only | With COPY from 128 rows |
|---|---|---|
| Clean, thousand rows/s | 196, 255, 121 | 261, 261, 165 |
| Clean, database µs a row | 25, 21, 24 | 17, 17, 19 |
| 1% bad, thousand rows/s | 188, 222, 87 | 250, 222, 165 |
| 1% bad, database µs a row | 30, 26, 33 | 22, 24, 26 |

Both forms stay. COPY costs a second round trip, during which a paused node holds table-level locks, and
gives no hint when it fails; so small batches, and any batch soon after a failure, use the arrays.

We guessed that small meant under 128 rows, and were wrong. Once [batches overlapped](flush-policy.md#a-few-hundred-clients), a threshold
of 16 or 32 was as good or better in each load tried, so it is 24. Two runs each, in turn:

| Load | From 128 rows | From 32 | From 16 |
|---|---|---|---|
| 512 clients: thousand rows/s | 96, 104 | 98, 114 | 120, 118 |
| 16 nodes at 70,000 a second: database µs a row | 36, 29 | 30, 27 | 28, 26 |
| 3 nodes, likewise | 26, 23 | 25, 24 | 26, 22 |
| 600 clients and a round trip of 1 ms: thousand rows/s | 69, 70 | 67, 68 | 67, 68 |
| The same: database µs a row | 29, 28 | 22, 22 | 23, 23 |
| 70,000 a second and that round trip: p50 and p99, ms | 8.6 and 20, 6.4 and 15 | 8.5 and 15, 8.6 and 15 | 8.9 and 15, 8.7 and 17 |

For a quarter of an hour main reported some committed COPY flushes as uncertain: a COPY on a quiet shape expected
the reply to a leading check that it never sends. A late, untested edit had allowed the two together. The
fault tests found it.

A node that was paused between the rounds woke, read the prelude's replies, and wrote its rows into a transaction that the
server had ended. They were rightly called uncertain, but needlessly, and a fault test failed when its relay closed before reading
them. No rows now follow a prelude that is older than half a second. Taking the server's FATAL as proof of a rollback would have
made an exception to the rule that a lost connection proves nothing.

We expected COPY to help roles that hold only INSERT. It did not (100,000 rows/s either way), since their
only guard against duplicates is `ON CONFLICT DO NOTHING`, which COPY lacks. [Remembered keys](recent-keys.md) have since changed that.

## Noticing DDL

The check after the rows compares a `'now'` literal, which the server re-reads only when it re-parses the
statement, with the value seen when the table was last verified on that backend. At first, verifying meant
reading all of the table's facts again: 17 ms on a new backend. It now compares the `xmin`s of the catalog
rows. With only the trailing check, a lone client saw its IDs jump after DDL, which PostgreSQL's regression
suite showed; a quiet shape now runs the check before its rows as well.
