# When to flush

This design has been replaced: see [batch-size.md](batch-size.md).

## Problem

A flush costs the database about as much as 15 rows, and concurrent flushes fight over pages. Without a proxy,
with 4,000 rows in flight (three runs of 3 s, thousand rows/s):

| Connections x rows | Plain | Limited to 6 at a time by advisory locks |
|---|---|---|
| 8 x 500 | 304, 351, 317 | |
| 16 x 250 | 274, 284, 270 | 221, 233, 215 |
| 32 x 125 | 186, 222, 209 | 141, 173, 135 |
| 8 x 125 | 191, 192, 201 | |

We had expected a budget of concurrent flushes, shared through the database, to make many nodes harmless. It
made things worse. Batch size matters more than the number of writers, so each node adapts alone and works on size.

## What was tried

All with 4,000 clients and 1% bad rows, unless said. Single runs of 4 s; runs on a busy host differed by a
quarter, so only large or repeated differences decided anything.

| Problem | Before | Change | After |
|---|---|---|---|
| 16 nodes at 70,000 rows/s cost 1.6x the CPU of three | batches of 30, 48 µs a row, p99 15 ms | A row waits a quarter of its client's pause (at most 12 ms), not an eighth (8 ms); the cheaper guard came with it | batches of 47, 33 µs against 26, p99 19 ms |
| 16 saturated nodes: each node's clients took turns in two groups | batches of 124, 146,000-161,000 rows/s | Wait up to half a flush for the clients expected back | batches of 234, 188,000 against 183,000 on three |
| The same for 8 and 64 clients | 5,200 and 33,000 rows/s | The same | 7,200 and 38,000 |
| One node left the database idle | 128,000 rows/s with three flushes | More flushes as the queue grows | 168,000-202,000 |
| A 2 ms round trip at 70,000 rows/s | p99 40 ms, on a busy host | A second flush when clients have slack | p99 16 ms |
| Counter upserts timed out on each other's locks | 28,000 rows/s, 59% aborted | One flush a node while keys repeat; lock waits scaled to the flush time | 50,000, 0.5% aborted |

The wait is tied to each client's own pause because that bounds the harm: no client is slowed by more than
that share, and one that inserts back to back is not slowed at all. A fixed window has no such bound.

At saturation on three nodes, at most one, two or three flushes a node gave 126,000-131,000, 140,000-199,000
and 148,000-181,000 rows/s, at 22, 24-28 and 29-35 µs a row. Thresholds of 112, 160 and 256 waiting rows for each
further flush could not be told apart. We took 160.

Putting hot upsert keys last, so that flushes overlap until they reach them, was worked out and not built: with
Zipf keys two batches of 500 share keys far down the tail, and the gain would be at most 1.4x.

## Sixteen nodes again

Cheaper guards helped three nodes more than sixteen, which then cost 1.4 times as much at the same batch size. The gap was
there with clean rows too, so replays are not the cause; our guess is the caches of a backend that works once in 11 ms. A queue now
wants one more row for each millisecond that it has waited, up to a third of the client's pause and 14 ms. In two pairs of runs
sixteen nodes went from 28 µs a row to 24 and 25, and from a p99 of 14.6 ms to 16.8. Three stayed at 20 or 21 µs. Smaller batches on
three nodes would have met the ratio as well, by making nothing better.

At saturation with the [dock](client-io.md#the-dock), a further flush for every 160, 100 or 64 waiting rows gave 361,000 to 380,000, 352,000
and 294,000 clean rows/s, at 12 or 13, 14 and 16 µs of the database's CPU. More writers only make smaller batches.

## A few hundred clients

All of the above was tuned at 4,000 clients. With 200 on one node, the database was 8% busy: the clients moved as one group, which used one
core while it was in the server and none on its way back. A node cannot simply run more flushes, since sixteen such nodes would choke the server.

Thousand rows/s with 1% bad rows, single runs of 2 s, but two for the first line:

| Policy | 1 node, 200 clients | 1 node, 500 | 1 node, 1,500 | 3 nodes, 512 | 3 nodes, 1,500 |
|---|---|---|---|---|---|
| One flush, and another for each 160 waiting rows | 33, 37 | 62, 66 | 121, 135 | 75, 76 | 143, 128 |
| Three at a time from 16 rows (on a host a tenth faster) | 57 | 79 | 137 | 95 | 155 |
| Six, likewise | 71 | 100 | 167 | 93 | 143 |
| **A batch leaves at load x flush time / K, and 24 rows at least:** K = 4 | 59 | 92 | 150 | 91 | 154 |
| K = 6 | 64 | 96 | 173 | 88 | 151 |
| K = 8 | 78 | 106 | 159 | 90 | 143 |

A fixed number of flushes suits one count of nodes only, and its batches were uneven: the first few rows of a burst took the free places, and
the last flush took all the rest. By Little's law, batches of load x flush time / K keep K flushes running in the whole database, however many nodes there are.
A node already [knows that load](#light-loads), so the rule needs no new state. With 4,000 clients it asks for about the batches that there were.

K is 5, and the least batch 32. On client counts that we had not tuned to, three runs each in turn with K = 6 took 300 clients on one node from
35,000-41,000 to 82,000-95,000 rows/s, and their upserts from 31,000-36,000 to 75,000-90,000. Two loads lost: 1,000 clients on two nodes,
whose batches had fallen below [the threshold for COPY](flush-form.md#copy-as-a-second-form), and a role that may only insert, which now has K = 3.
The price is CPU: those 300 clients' rows cost the database 27 µs each, and had cost 17.

## Light loads

That wait made a light load slow: at 5,000 rows/s the median was 9 ms against PgBouncer's 1.2, with the database 4% busy. A node
cannot see the difference by itself, since one of 16 at 70,000 a second has about the rows of one of three at 13,000. It needs
the load of the whole database.

| Signal | Outcome |
|---|---|
| The gap between the IDs of the node's own transactions, times its batch size (commit `d0687fd`) | Free and prompt, and right at 5,000 and 70,000. At 20,000 the p99 was 10 ms where 4 was due. A node that waits takes the others' small flushes for large ones, and waits longer |
| The position in the WAL | Not built: it depends on the size of rows, and some hosted servers refuse the function |
| **The statistics' count of inserted and updated rows, read five times a second** | No feedback. Backends report once a second, so the query makes its own report at once |

At first rows waited above 12,000 a second, which left a band in which a pooler was several times quicker, with our database a tenth
busy. Waiting pays only where unbatched inserts would fill the server, so the threshold moved there, and the wait rises more steeply to be the
same at 70,000. Medians of three runs in turn, on a host whose direct ceiling was 29,000:

| Policy | At 18,000 a second: p50, p99, ms | Database CPU | At 30,000: p50, p99, ms | Database CPU |
|---|---|---|---|---|
| Wait above 12,000 | 2.8, 5.9 | 12% | 5.3, 9.1 | 10% |
| Wait above 35,000 | 2.2, 4.9 | 16% | 2.7, 5.7 | 18% |
| **The same, and a second flush for few rows too if their clients have slack** | 2.0, 4.2 | 24% | 2.2, 4.5 | 25% |

At 70,000 a second nothing moved: p99 7.2 to 9.1 ms against 7.3 to 8.6, at the same CPU.

## A long tail of shapes

With 1,000 tables and 20 roles the database did nothing but answer the planner's catalog queries: there are
20,000 forms, at some 10 ms each on each node. Now a form is planned only when it is used, and when more than 256
are in use, only if it has 32 rows in two seconds. The rest run alone. [backend-budget.md](backend-budget.md) has
the other half of that problem.

Fifty tables reach about 200,000 rows/s with batches of 32, limited by WAL writes. At a fixed 70,000 their batches have 6 to 8 rows, and the
database is 76% busy. [Mixed batches](long-tail.md) for all but the busiest four or so saved a third of its CPU at 20,000 a second, but cut the
peak to 126,000, and at 70,000 with 1% bad rows raised the p99 from 17 ms to hundreds (three runs each). Several shapes' merged statements under one commit were not tried.
