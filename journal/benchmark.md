# A benchmark that can be believed

**Problem.** A batching proxy can be fast and wrong in ways that a row count never shows: two clients' IDs swapped, one
column shifted by a row, a batch stored twice. So every run that gives a figure had to be audited, at up to 400,000 rows a
second, without the generator becoming the bottleneck.

## Recording without storing rows

The obvious record keeps each row as sent: about 300 bytes an attempt, or 30 GB for a fault run of 100 million. Keeping a
hash is smaller, but cannot say which error a row deserved. Instead a row is a pure function of the seed, its token and
the time it was due. The record keeps only times, outcome and returned value: 40 bytes in memory, about 14 encoded. The
audit makes each row again and compares it byte for byte with the stored one.

That shaped the workloads:

- A duplicate cannot pick a remembered key. It walks back through its client's tokens to the last fresh one.
- Rows that race across clients share a key derived from the 10 ms slot in which they were due. They are a separate
  option, not part of `--bad`, because one of each group succeeds and "1% bad" would quietly have become less.
- Zipf ranks use integer arithmetic (pick a power of two, then a member), since `exp` may round differently on the machine
  that audits.
- Payloads are written in the key order and spacing that `jsonb` prints, so the comparison needs no parser.

The audit is tested by tampering with a correct run, in the table or in the record, in 25 ways. Each must give the
expected violation.

## Keys

Giving each client its own workflows would put nearly every insert on one of 4,000 warm index pages. All clients share
100,000 workflows with Zipf weights instead, which gives both hot pages and a scattered tail. When the first bulk ceiling
came out at 160,000 rows/s, against 294,000 in the early sketch, the keys were the first suspect. That was wrong: with
1,000 workflows it was 153,000.

## WAL segments

The cause was the new server zeroing each 16 MB WAL segment as it went, which a server that has run for a while never does.

| 8 cores, 3 or 4 s runs | bulk ceiling | unbatched ceiling |
|---|---|---|
| New server | 148,000 to 163,000 | 19,300 to 21,600 |
| `wal_init_zero=off` | 258,000 | 19,600 |
| Segments made beforehand | 238,000 to 255,000 | 20,000 to 21,100 |

Making them beforehand was chosen over the setting, because it leaves the server's configuration ordinary. The first run
with it showed an unbatched ceiling of 11,000, which would have doubled every ratio. The guess was that one 16 MB write is
cached in large pieces that make each sync slower. Alternating runs with 16 MB and 8 KB writes showed no difference
(21,100 and 21,000 against 20,400 and 20,000): other work on the machine had caused it.

## The generator

One goroutine a client, writing protocol bytes into a reused buffer. Against a server that answers at once, 4,000 clients
on 10 shared cores held a fixed 400,000 rows/s at 25 µs of CPU a row, with a p99 of 57 ms, so that is its limit. At 70,000
the same set-up measured p50 0.35 ms and p99 1.4 ms, which is the floor under every latency figure. Polling sockets by
hand was not tried, as the database saturates first.

Logins go through pgconn, whose socket is then taken over. On a busy machine some clients then hung on their
first statement. After a slow write pgconn leaves a reader running, and it swallowed the reply; `SyncConn` stops it.

## Bystanders

A client whose own row waits 2 s for a lock has 35 later attempts fall due meanwhile. Counting those as bystanders would
measure the scenario, not the proxy. So a row that a scenario delays on purpose takes its connection's backlog out of the
latency with it, and nothing else is left out.

## A soak's last five minutes

An hour at 15,000 rows/s, on `ac89a20`, had a p99 of 1.4 to 5.2 ms and 140 to 143 MB in the node until its last five minutes, which had 1,338 ms and 153 MB. The generator
made room for 50 million attempts, which that rate fills in 55.6 minutes, and then all clients' records grew at once. In such a run they now get rooms of
different sizes, and a second hour had no such step. That hour was slower from its start, in the generator as well, so we put that down to its host.
