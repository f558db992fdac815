# What is left of the node's own CPU

## The problem

Passing through got 0.66 of PgBouncer, for a target of 0.8 with no load under 0.6. Selects filled the node's cores, and a PL/pgSQL call the server's. A merged row cost a node 33 to 36 µs, for a target of 20.
**Both targets are still missed.** [Earlier](client-io.md) [attempts](cheaper-check.md) could not see a gain under a tenth, so this began with a better measure.

## Method

PostgreSQL 18 on six cores of a shared host, the node on three, pgbench on three; 24 backends, and 750 or 1,500 clients. All builds ran at once, each with a pgbench of its own. Signals let one pgbench go at a time, for 0.2 s.
A figure is the node's µs for a transaction over four or five such turns. Builds with the same code on the path still differ by about 4%, and once by 12%.

The *narrow* row is two integers, prepared, beside 1% of selects. For the reference row, a switch in one node changed every 0.6 s of one `carpoolbench run` with 2,000 clients.

## The roofline

| µs, from one profile each | Prepared select | PgBouncer's | Reference row |
|---|---|---|---|
| Sends | 30 | 27 | 11 |
| Of that, waking the reader's core | 14 | 10 | 2.5 |
| A bare ACK for the server's second packet | 6 | | |
| Other system calls | 6 | 8 | 5 |
| Outside the kernel | 32 | 5 | 19 |
| In all | 74 | 40 | 35 |

So a select's floor is PgBouncer's whole cost, and 0.8 of its rate would leave us 9 µs where we take 32. A row's floor on this host is 16 µs, and the load generator takes 23.

No function of ours has 1% of a select. Scanning a simple query's text is 3%, allocations 1%, clocks 2%, Go's scheduler 4 to 5%, and the pool with its hand-over 9%.
With one thread, the part outside the kernel was 32 µs for 750 clients and 12 for 30. So most of it is cache misses, on memory that has waited some 15 ms in the pool's queue.

## A merged row

| Change | Row | Before | After |
|---|---|---|---|
| **Four pointers fewer:** the dock's closure, the reader, the login's record, and the map of statements | Narrow | 23.0, 22.0, 23.5, 22.6, 17.8 | 22.0, 19.7, 22.3, 21.7, 15.4 |
| **A client docks again one insert after its select** | Reference | 31.3, 30.7, 30.8 | 30.3, 30.8, 30.4 |
| **A bad row is answered in the dock** | Reference | 30.3, 30.8, 30.4 | 29.7, 30.7, 30.8 |
| The same | Reference, 10% bad | 36.5, 34.8, 32.7 | 33.8, 31.8, 30.0 |
| A row's six slices inside its client | Narrow | 22.0, 19.7, 22.3, 21.7, 15.4 | 23.7, 20.6, 20.7, 22.2, 15.3 |
| And eight sessions' memory read ahead ([patch](warm-ahead.patch), of both) | Narrow | 23.7, 20.6, 20.7, 22.2, 15.3 | 22.7, 19.5, 20.1, 20.1, 15.9 |

The bold ones were kept. The second had been built before, and had shown no gain because an older line undid it. Its gain is still within the noise. The last gains about 4%, but needs `unsafe` and reads that race.
The three together, in four alternating runs of the reference row, gave 28, 35, 34 and 29 µs against 32, 36, 34 and 34.

## A select

| Change | Before | After |
|---|---|---|
| No bare ACK ([patch](no-bare-ack.patch)), prepared | 58.0, 55.1, 58.5 | 54.1, 49.4, 57.3 |
| The same, simple | 61.2, 54.2, 62.8 | 58.4, 54.1, 58.8 |
| Profile-guided compilation, prepared | 58.0, 55.1, 58.5, 52.2, 63.5, 55.2 | 53.1, 53.9, 61.2, 54.6, 65.6, 56.4 |
| The same, simple | 61.2, 54.2, 62.8 | 57.9, 52.6, 58.6 |
| Huge pages for heap and stacks, prepared | 52.2, 63.5, 55.2 | 53.1, 62.3, 56.4 |
| The four pointers, and reported parameters compared by address, prepared | 58.6, 53.3, 54.4 | 58.6, 50.4, 54.7 |
| The same, simple, with no offer of a read for merging | 62.1, 52.5, 64.6 | 64.6, 56.3, 64.3 |

Linux acknowledges at once when a read empties a socket that has had two small packets, here the answer and the check. The patch only peeks, and takes the bytes out behind the next request, which carries the ACK.
That gains 5%, and was left out. Every user of the socket would have to know of bytes that are read and still there, a slip would give one reply twice, and a node's death would reset its backends.

## A call

A hook in the server read its CPU clock at the end of each statement and transaction. Each figure includes the reading or sending that came before.

| Server's µs | Through a node | Through PgBouncer, in the next run |
|---|---|---|
| Dropping plans and sequences | 77 | |
| The call | 185 | 191 |
| The check | 191 | |
| Commits | 99 | 88 |

We had put the planning of the check at [40 µs](new-names.md). Behind a commit's wait it is about 110, more than the 94 that planning this function adds. So other forms of it took turns, on 24 direct connections that sent what a node does:

| The check | Planned anew | With its plan |
|---|---|---|
| As it is, with 34 calls | 183, 181 | 73, 76 |
| Without the column that says whether a sequence is readable | 174 | 73 |
| A form of its own for one sequence, with 28 calls | 163, 164 | 67, 70 |
| That, with the 14 counts as two calls over an array, in three ways | 184 to 194 | 78 to 82 |
| `SELECT 1`, as a bound | 51 | 34 |

The best gains 3 to 4% of a call, for a second way to read sequences, and was left out. Even the bound would lift 0.47 only to about 0.6. More needs [shared plans](steady-plans.md), which were not exact.
