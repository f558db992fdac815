# A bound on large messages

## Problem

One message was limited to 64 MiB, but nothing bounded their sum. Under a cap of 2 GB, 3,000 inserts of 1 MB at once killed a
node, and so did 100 of 30 MB. A node must hold a whole insert to merge or replay it, so it cannot simply stream as PgBouncer does.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Refuse a message that does not fit | An error that a direct client would not get |
| Spool to a file | A node has no disk state, and the disk would need a bound too |
| Charge bytes as they arrive | Many half-read messages fill the budget, and none can finish |
| Let the oldest waiter in whenever nothing has moved for a second | It ends every deadlock, but while the database stalls it admits everyone in time, so it is no bound |
| **Charge the whole message once 32 KiB of it have arrived, and leave the rest in the socket** | Chosen. A length alone costs nothing, and small messages meet no lock |

## What could wait for ever

| Cycle | Answer |
|---|---|
| Holders of a large Parse each need room for a large Bind | They go first, and one at a time may overdraw |
| Holders wait for a lock or a backend whose owner wants to send a large message | Clients with a backend have a share of their own, which stops counting a holder after 1 to 2 s |
| A client sends half a message, or never reads the reply | It is disconnected after 10 s in which it moved less than 64 KiB, but only while others wait |
| A message is larger than the budget | It goes when nobody else holds any |

At first a client with a backend never waited, on the belief that the number of backends was bound enough. But 24 transactions with
a row of 30 MB each took a node to 570 MiB under a limit of 512, where 34 such rows outside transactions took 107.

With one queue, a row of 40 KB would wait behind a hundred of 30 MB. Messages up to 256 KiB therefore have an eighth of the budget to themselves.

Likewise, 200 clients with rows of 1 MB for a locked table would have stopped every other database's large messages. So logins take
turns, and none may hold more than three quarters.

Buffers are not pooled. A slice that outlived its request would then show one client's bytes to another, where now it costs only memory.

## Result

The most memory that a node took with default settings and no limit, while the table was locked for 8 s and then free. All rows were stored.

| Inserts at once | Bound values | Literals | Passed through, or in transactions |
|---|---|---|---|
| 3,000 of 1 MB | 620 MiB | 674 | 549 |
| 100 of 30 MB | 310 MiB | 456 | 346 |

A third of each load took 0.1.0 to 1.0 to 1.3 GiB. A large message now costs an allocation, where a client used to keep its buffer. With rows of
60 KB on a busy machine that was lost in the noise: 381 to 550 µs of the proxy's CPU a row in four runs, against 423 to 522 for 0.1.0.

## What remains

Large rows for other tables [pass those that wait for a locked one](bugs/locked-table-held-all-message-memory.md). Transactions with large messages
that are stuck behind a lock are bounded only by the number of backends. Each client may also hold 32 KiB outside the budget.
