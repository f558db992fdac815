# Draining a backlog

**Problem.** On separate machines, with 40,000 clients and a synchronous standby, the saturated rate was 114,000 rows/s while the primary was 54% busy. Only a sixth of the rows went by `COPY`, and 5.5% of the flushes rolled back.
After a stall of 2 s the backlog took 12 s to drain. [The table](where-the-time-goes.md) has the shares.

**Cause.** We first blamed the distance. But a node may hold only so many claims, since each takes a slot of the server's lock table. With 40,000 rows in flight most flushes got none, and used `ON CONFLICT` over arrays.
A flush of 1,100 rows has two keys that race, so it waited for another's commit, which waited for a third. And an unclaimed key rolled back the flushes that did claim theirs.
Claims were also counted for every key of every row, whether any was needed or not.

| Option | Verdict |
|---|---|
| More claims | The lock table is the server's, and if it fills anyone's statement fails |
| A lock for a stripe of keys, with a backlog's batches cut by stripe | Judged on paper. A stripe serves one node at a time, so no more rows are in flight than under a bound |
| **A backlog waits in its queue until there is room for its claims** | Chosen. 9,600 rows in flight are enough for 8 cores. It also keeps a stalled commit from drawing in more flushes |

The bound does not hold where it would starve the server: if the room is under 2,048 rows, or commits are so slow that it would keep fewer than six backends at work. A larger `max_locks_per_transaction` gives more room.

Two nodes, 7,000 clients, a round trip of 2 ms, `max_connections = 120` and no other work, all on four busy cores. The builds took turns:

| | Thousand rows/s | Server's µs a row | Bytes of WAL a row | Rolled back |
|---|---|---|---|---|
| Before | 15, 50 | 19.8, 22.9 | 608, 598 | 5.0%, 0 |
| After | 62, 56 | 16.9, 18.8 | 504, 499 | 0, 0 |

The first run also met a busier host. After the change 99% of the rows were copied. 
On separate machines three nodes then copied 69% of their rows. But sixteen drained a backlog at only 85,000 to 100,000 rows/s, in flushes of 250 rows that fought over pages. We had given each node four flights, and let a batch
take whatever room a small flight had left, so small ones stayed small. Now all nodes together have about twelve, and a backlog waits for three quarters of such a flight's room. A hundred nodes [needed more](tickets-for-a-backlog.md).

## Claims in one round trip

A flush with one round trip made no claims, or waited for them in a statement of their own. Either way a racing key held all its rows for the rival's commit, which with a standby is half of a flush's time.
Its statement now tries each row's claim as the row passes, and leaves out one that it cannot have. It does so where the server is far, or other flushes claim. Near a server a commit is too brief to be worth the 2 µs.
Without claims a race shows only as a wait, so all nodes try them in one second of sixteen. This was not timed by itself.
