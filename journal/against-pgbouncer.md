# Against PgBouncer 1.25

## Method

PgBouncer 1.25.2 in transaction mode and one node, each with 24 backends, before PostgreSQL 18.6 with trust and without fsync.
pgbench 18 ran `-M extended` with 200 clients on two threads, and logged every latency. A round starts the pooler anew, warms it for
1 s (3 s for the two mixed loads), and measures for 3 s on loopback or 2 s otherwise. Five rounds, with the order swapped each time.

Client, pooler and server shared **five cores** of a 32-core AMD EPYC virtual machine, whose load was 5 to 20. For a round trip, a
relay before the server delayed each packet. It had one of the five cores to itself.

| Load | Statements |
|---|---|
| One insert | `BEGIN`, an insert of an integer and a short text into a table with an identity key and a `now()` default, `COMMIT` |
| Five statements | The same, with a select and an update by key of one of 100,000 rows before the insert |
| Half | That insert by itself, or in its transaction, with equal odds |
| Mixed | On 48 such tables: 77% inserts, 8% those transactions, and 15% selects by key |
| Short connections | 16 clients on 16 threads, with `-C`: `SET app.tenant = 't17'`, then the select |

## Results

The median ratio of the rates, then its range, then the median p99 in ms (ours/theirs). Misses are bold.

| Load | Must | Loopback | 1 ms | 3 ms |
|---|---|---|---|---|
| One insert | 1.0 | **0.93** (0.73-1.40), 49/57 | **0.99** (0.86-1.07), 62/56 | 1.21 (1.16-1.28), 83/102 |
| Five statements | 0.95 | 1.36 (1.00-1.91), 68/92 | **0.89** (0.84-0.92), 114/92 | 1.00 (0.98-1.17), 169/173 |
| The same, one client | 0.95 | 1.04 (0.89-1.69), 5.0/6.1 | 1.06 (0.91-1.18), 10.3/9.8 | 1.11 (1.06-1.29), 22/25 |
| Half | 1.2, p99 no worse | **0.98** (0.88-1.09), **60/38** | **0.92** (0.77-1.02), **88/45** | **1.17** (1.08-1.23), **108/73** |
| Mixed | 1.2, p99 no worse | 1.29 (1.20-1.42), **34/31** | **1.14** (0.57-1.44), **60/33** | 1.50 (1.14-1.80), **72/46** |
| Short connections | 0.8 | **0.60** (0.55-0.71), 9.2/5.5 | **0.35** (0.31-0.37, three rounds), 13/5.4 | not measured |
| The same without the `SET` | | 0.88 (0.82-0.96), 3.9/4.3 | not measured | not measured |

The host's speed drifted by up to a half within minutes. Other series of the same code, of two to five rounds, gave these medians on
loopback: 0.89 for one client, 0.91 and 1.42 for Half, 1.07 and 1.51 for Mixed. One insert gave 1.27 and 1.68 on two slightly older builds.
So on loopback only the misses of the p99 and of short connections are beyond doubt.

## The misses

CPU for each transaction or statement in µs, ours/theirs, from the same rounds. The shares are of the node's, from `perf`.

| Load | Pooler | Server | Idle cores, % | Sending | Go's scheduler | Classifying, hint and scrub |
|---|---|---|---|---|---|---|
| One insert, loopback | 252/105 | 437/294 | 12/36 | 37% | 8% | 12% |
| Half, loopback | 188/92 | 309/273 | 10/30 | 33% | 6% | 10% |
| Five statements, 1 ms | 485/189 | 948/764 | 29/31 | 26% | 17% | 12% |
| Half, 1 ms | 238/91 | 397/330 | 32/29 | 25% | 12% | 10% |
| Mixed, 1 ms | 120/58 | 227/250 | 29/25 | 23% | 8% | 8% |
| Short connections, loopback | 744/193 | 919/307 | 8/39 | 30% | 5% | 5% |

**On loopback the limit is the five cores.** PgBouncer's one thread leaves a third of them idle, and a node uses them. A transaction costs node and
server 1.7 times as much, the server's part for the scrub. In Half, a batch has fewer than two rows, so merging saves nothing.

**With a round trip the limit is backends over the time that one is held.** Sessions get 22 of the 24, and 18 beside flushes. If only round trips took
time, the ratios would be 1.38, 1.15, 1.5 and 2.8 for the four loads of 200 clients. But at 1 ms, each trip of the five statements held a backend
for 2.4 ms, against PgBouncer's 1.9. Timed at the relay in one run at 3 ms, the server took 600 µs to answer a trip of the one insert, against 260.

**The p99 follows from the closed loop.** It is that of the transactions. Inserts return at once, so nearly all 200 clients are in the sessions' queue,
where through PgBouncer only their share is. By Little's law an equal p99 needs nearly twice the rate in Half and three to four times in Mixed.
The medians of Half were 20/23, 29/35 and 36/63 ms, and those of Mixed 11/14, 15/22 and 15/36.

**A `SET` takes four exchanges with the server, where PgBouncer takes one** and leaves the value for the next client: reset the last client's value, run
it, read it back, scrub. With the select and the role's stamp that is six round trips for two, which is the 0.35. On loopback 0.8 needs a quarter
of the CPU gone, or two to three exchanges. Sending the scrub behind the `SET`, with its literal as the expected value, would spare two. It was not
built: an extension's setting that the server respells would trip the test each time.

## What was kept

Short connections on loopback, five rounds. Each row adds to the one above, and only the first step is larger than the noise.

| Change | Of PgBouncer's rate | Node, µs | Server, µs |
|---|---|---|---|
| None | 0.49 | 941 | 1,098 |
| 16 MiB of ballast: about a sixth of the collections | 0.57 | 784 | 965 |
| AuthenticationOk shares a packet with the parameters | 0.57 | 761 | 989 |
| Settings are built in one step, not seventeen | 0.59 | 729 | 961 |
| A setting is read back without a join, and the probe of an idle backend does not wake Go's monitor thread | 0.60 | 744 | 919 |

Without the `SET` all of them together took 0.66 to 0.88. The monitor thread had been 14% of the node's CPU under a lone client, which fell from
588 to 553 µs a transaction with no gain in rate that could be measured.

The ballast that [login-storm.md](login-storm.md) dropped was eight times as large. This one and its garbage take at most a sixteenth of the memory limit.
The query for a changed role stays. Sixteen clients share it so that there are 0.3 to 0.4 for each login, and it costs the server about 130 µs.

## What was dropped

| Option | Outcome |
|---|---|
| `GOMAXPROCS=1` | Halves the node's CPU for selects at 3 ms, and gains 11%, in one run. On loopback it loses 35 to 50%, and a lone client gains nothing. So threads that follow the load would help only a node that has CPU to spare |
| A flush lets waiting sessions go first, once its queue has a backend for each 2 or 4 ms that a flush takes | Half gained in seven of nine series, by 9% over all nine. Mixed lost in six of nine, and had p99s of 140 and 183 ms. Sessions got 18 to 20 backends for 17 or 18 |
| Such a flush is not admitted at all while sessions are being served from their queue | Half: 14% on loopback, 1% at 3 ms. Mixed: -17% and -5% |
| A generic plan for the role's stamp | 113 µs against 124 in a hot loop, where `SELECT 1` takes 110 |

We expected Go's scheduler to be the cause on loopback, since it was 30% of the node's CPU on 32 cores. On five busy cores it is 6 to 8%.

Two set-ups misled us. A relay of ordinary priority was 100 to 400 µs late with each packet. One of real-time priority, free to run on any core,
halved PgBouncer's rate at 1 ms and showed a gain of 2.3 to 2.9 that was not there.

## pg-boss

The suite of 12.27 has 892 tests with its checks of types. All passed directly, and twice through a node with default settings.

The test that used to fail starts 20 replicas, which each take an advisory lock and run `CREATE SCHEMA IF NOT EXISTS`. The loser has cached that
the schema is absent, and neither that lock nor that statement makes a backend read its invalidations. A connection's first DDL does, probably
as it loads the event triggers. With psql alone, a new connection got the notice, and one that had dropped any table or made a temporary one got 23505.
So a pooled backend's past did reach its next client. Within a transaction the node now takes a lock on `pg_catalog` ahead of `CREATE SCHEMA`.

## The server's log

Merged inserts, selects and transactions log no error. Each `ANALYZE` of a table that 32 clients insert into logged about three,
from the flushes that were under way, until the table's check [learnt to tell it from DDL](one-flush.md#analyze).
