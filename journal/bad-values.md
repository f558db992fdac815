# Bad values of any type

## Problem

The node screened only the types that it knows. A malformed value of another, such as `inet` or `point`, rolled its batch back, and
its mates then went with a statement each. Drawn workloads had no such type or mistake, which hid this.

## Options

| Option | Verdict |
|---|---|
| The node parses the text | Best, since the row can then go by `COPY`. Added for IPv4, times of day and unsigned intervals. Each parser must be exact, so it takes only plain spellings, and is tested against the server |
| `pg_input_is_valid` | For the rest, from PostgreSQL 16 on |
| A `DO` block that catches the error | For 15, and for an extension's types, whose input may raise errors even under `pg_input_is_valid`. It resumes after each bad value, so it needs no subtransaction for each row |
| A Bind and a Sync for each text | Not built: a transaction for each row |

## Numbers

PostgreSQL 18 on 3 cores, two nodes, 1,000 clients, saturated, 1% bad rows. Runs of 3 s on a shared machine, so under 15% means little.

| History workload | Rows/s, before and after | Database µs a row | Flushes rolled back |
|---|---|---|---|
| Seed 8, with `inet` | 51,000; 57,900 | 50; 45 | 7.8%; 3.1% |
| Seed 22, with `point`, three pairs | 70,200-73,200; 61,900-71,400 | 34-37; 33-41 | 7.1-8.0%; 0.0% |

A wrong guess: that ending the rollbacks would raise the rate. On seed 22 it was 2 to 12% lower in each pair, for no known reason.
The p99 of bad rows fell from 49-50 ms to 35-44, and that of all rows went from 35-36 to 32-40.

The reference load before this change, in good rows a second. Some of its "bad" rows are racing keys that succeed.

| Bad rows | 5% | 20% | 50% | 100% |
|---|---|---|---|---|
| Merged | 94,200 | 37,300 | 16,700 | 6,200 |
| Passed through | 10,400 | 6,100 | 5,200 | 5,400 |
| Direct | 22,000 | 11,500 | 9,200 | 7,900 |

That puts a replay at about 150 µs of the server's CPU, or 1.5 µs a row at 1%. Runs with and without 1% took 32 and 30 µs a row.

With nothing but rows that fail a check, the node got through 13% less than with merging off, and the p99 was 1.7 s against 0.27.
That was one run, in which the server stalled on both sides, and it was [explained later](cost-of-a-flush.md#what-was-built).

## A state that kept itself on

Found by reading. While the probe for keys was suspended, a duplicate turned on `ON CONFLICT DO NOTHING`, which rules out `COPY`. That
then caught every duplicate, and so was renewed for ever. Now its catches give the probe another chance.

## Not built

[cost-of-a-flush.md](cost-of-a-flush.md) has what became of these.

- Bad rows are answered after their batch: a median of 14.3 ms against 11.2 for all, and a p99 of 39 against 25. Those that the node
  suspects on arrival could leave at once, and a contested key could wait for its claim and not for another batch.
- No probe for a parent that was lately seen. A deleted parent would then roll a batch back, so it needs a way to lose that trust.
