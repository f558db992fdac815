# Tickets for a backlog

**Problem.** On separate machines a hundred nodes [fell behind](where-the-time-goes.md#the-third-question) at 70,000 rows/s. Each had 400 rows waiting for half a second, and sent them 82 at a time.

**Cause.** We had suspected zones, forms and replays, but they share a flush. It was [the room for claims](draining-a-backlog.md). A node's part of the lock table must do even if all nodes' flushes
are under way at once, as in a stall. For one of a hundred that is 64 to 128 claims, though only a third of the nodes flush at a time. And a node's part follows its share of the rows, so one that fell behind got less.
48 nodes on a server with half the cores and connections showed the same 87 rows.

| Option | Verdict |
|---|---|
| Divide a node's room by the share of the time in which it flushes | Judged on paper. In a stall all flush, and 40,000 claims would fill the table, so that anyone's statement fails |
| Large flushes without claims | That was the state before there was a bound. They wait for each other's commits |
| Hash the keys into as many locks as there is room for | Judged on paper. Most rows would lose their claims to others' keys |
| Borrow claims in lots of 128, which are advisory locks. Without any, send a small batch | 57,500 rows/s became 66,600, and 87 rows a flush 166. The small flushes still crowded the server, and in the model it swung between 3 and 70 of them |
| **Sixteen tickets. A backlog needs one, and waits for it in its node** | Chosen. It bounds the large flushes too, at once and exactly, where [the quota](common-bound.md) acts a second late |
| That, with no quota for a flight that has a ticket | In the model 69,000 rows/s, against 83,000 with the quota and 40,000 to 68,000 before |
| Wait for a ticket in the server | Judged on paper. It would hold a backend that look-ups borrow, and each timeout would be an error in the log |

A ticket is taken in a round trip of its own before the batch is cut, so no row is probed for or given an ID in vain. It is worth a third of the slots that its database's connections stand for, over sixteen.
Only a node among more than twelve, with room for under 512 rows and more waiting, asks for one. Three nodes never do.

**When not to wait.** Holders may be paused or cut off, and the others must not wait for them with the server idle. Two rules failed in the model.
To wait only while the last reading showed a busy server made the nodes swing together. To stop after two waits in vain kept a crowd alive, since tickets then seldom change hands.
Now a taker also locks a name for its ticket and the second. A flight waits only while most have been taken within two seconds, and for two at most.

**A second bound** showed in the model. A batch is cut to what the server gets through in 80 or 250 ms, by the mean of its queue's flushes. One of many nodes flushes two to four times a second, so that mean
remembered a stall for many seconds: batches with a ticket had 38 rows of 192. They now go by the last flush, which took the model's mean batch from 77 to 120.

## The gain

A 32-core machine whose host took about seven cores in each run. PostgreSQL 18, a synchronous standby, a round trip of 2 ms, the reference load in a closed loop. One run each, in turn, with clean audits.
A process there may have 20,000 open files, so the first pair has half the nodes and server, and the second three eighths of the clients and locks.

    carpoolbench run --no-ceiling --standby --round-trip 2ms --ramp 4s --warm-up 8s --duration 6s, and
      --clients 19000 --proxies 48 --cores 4 --pg-setting max_connections=200
      --clients 15000 --proxies 100 --pg-setting max_connections=400 --pg-setting max_locks_per_transaction=24

| | 48 nodes, before | After | 100 nodes, before | After |
|---|---|---|---|---|
| Rows/s | 45,300 | 60,000 | 43,800 | 64,000 |
| Rows a flush, of those that a node has waiting | 87 of 396 | 284 | 43 of 150 | 134 |
| The server's µs a row | 76 | 56 | 133 | 80 |
| Its cores were busy | 86% | 84% | 73% | 64% |
| Backends that waited for a page; for their node; for the standby | 12; 13; 8 | 3; 7; 2 | 21; 11; 6 | 6; 6; 3 |
| p50 and p99, ms | 296, 8,864 | 267, 988 | 262, 5,624 | 151, 1,102 |
| Reads and transactions: p50, ms | 3,684 | 92 | 145 | 59 |

The limit for the p50 is the clients over the rate, so the typical row now waits only for its turn. The slowest are those whose node was unlucky with the tickets, since nothing keeps them in order.
An earlier run of the first column, with no cores taken, had 57,500 rows/s at 55 µs.

A standby that stalled under 40 nodes on four busy cores left a clean audit. Samples of `pg_locks` showed all sixteen tickets out, and 4,639 locks at most, of 15,000 slots.
We had first taken runs with 24 nodes and 360 rows a flush for such a test, but they took hardly a ticket. Where commits are slow beside the rows' cost, [the bound does not hold](draining-a-backlog.md), and flushes are large without claims.

## A cold start's tail

The runs with 24 nodes showed another cliff: some clients waited 8 to 17 s after a cold start. On an overloaded server a node's first study takes over a second, which is all that a `Parse` or a row waited for it.
Hundreds then queued for the node's one session backend, at two round trips each, and stayed there when the plan had come. They now wait a further `study-wait` for each eight of them that a backend would have to serve, and eight at most.

We first did so only for rows, which gained nothing by itself (a p99 of 6.7 and 6.0 s against 7.8 and 5.5). The server's log then showed that the queue was of `Parse` messages.
With both, the p99 of the first 5 s was 2.3 and 2.9 s, against 6.6 and 10.0 in turn. That is 24 nodes with 9,600 clients, 100 connections and a round trip of 8 ms, all on four busy cores.
The 40 nodes, which had far too little CPU, still had a p99 of 18 s in that run. In four more without the stall, in turn, their p99.9 was 12.3 and 1.2 s before both changes, and 1.1 and 7.9 after. Their rates did not differ, since the server was not the limit.
We did not find out for what those clients waited.

## What stands in the way

A profile of 24 nodes with 225 rows a flush gave the rows' own statement half of the server's 40 µs. The statements around them and the commit took a fifth, reads and transactions a sixth, the nodes' polls a tenth, and replays 6%.
A node has at most its own clients' rows, and a hundred get large flushes only by letting rows wait for a few hundred milliseconds. Less would take rows that pass between nodes.
Sixteen nodes have room for 800 rows each, and ask for a ticket only once their share has fallen. Their slow recovery on separate machines came with two to three of the primary's cores stolen, and flushes of up to 850 rows. This does not change it.
