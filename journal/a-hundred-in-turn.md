# A hundred nodes in turn

**Problem.** On separate machines a hundred nodes reached about 72,000 rows/s of the 70,000 offered, so no backlog drained. Their medians ranged from 0.1 to 5 s in one run.
Replays waited 3 s on average for a backend, and sessions 150 ms.

**What the metrics of six nodes showed.** Flushes of over 256 rows, which need a [ticket](tickets-for-a-backlog.md), came about 120 times a second in the fleet, and a flush took about 100 ms behind the standby.
So all sixteen tickets were out nearly always, while the server was a fifth idle. That is inferred; the server's locks were not sampled. None of the changes below has been timed on separate machines here.

## Tickets and room

We gave the model in `internal/merge` that run's shape: 100 nodes, 40,000 clients at a fixed 70,000 rows/s, six cores, 3 ms a flush and 35 µs a row, commits of 30 to 90 ms, 10 ms to return a ticket, and a stall of 1 s after 3 s.
It showed the same fault: the median came back, and some nodes stayed seconds behind. Those got 7 to 9 tickets in 4 s, and nodes that kept up got 6 to 8.
The [patch](a-hundred-in-turn.patch) has that model and the designs that lost. Each line is one run, and runs of one design differed by up to 0.8 s in the p99.

| Design | Rows/s, 0 to 2 s after the stall | p50/p99 in ms, 10 to 12 s after | Rows a flush |
|---|---|---|---|
| Before | 79,000; 79,000 | 276/4,043; 318/4,089 | 136; 140 |
| A ticket ends with its flush's commit, by itself | 86,000 | 254/3,290 | 136 |
| A node keeps its room, by itself | 67,000 | 350/6,622 | 162 |
| Both | 76,000; 73,000 | 299/3,513; 300/4,228 | 156 |
| Both, and 24 tickets | 90,000; 91,000 | 273/1,545; 294/2,300 | 183; 178 |
| Both, and 32 | 89,000 | 301/3,093 | 196 |
| Both, and 48 | 61,000 | 1,106/5,765 | 218 |
| Both, and who has been behind for longer asks more often | 72,000 | 354/3,290 | 164 |
| **All: both, 24, and that** | 88,000 | 278/992 | 183 |
| With 24: who has waited longer in this flight asks more often | 89,000 | 278/1,351 | 183 |
| With 24: who has more rows waiting asks more often | 93,000 | 289/981 | 174 |
| With 24: no waiting in the first second behind | 92,000 | 331/2,788 | 191 |
| With 24: slow flushes bring the load's reading forward a third as soon | 85,000 | 367/3,861 | 183 |

- **The ticket's end.** It was held while the clients were woken, and for a further round trip. The flight's last flush now turns it into a lock of its transaction.
- **The room** was rounded down to whole backends, so a node with just under an equal share had 64 claims and not 128. It also lost its share if it read the load less than once a second, as one does that waits for tickets.
  With sixteen tickets that alone is no gain in the model. It stays because 24 smaller tickets only fill a batch together with the node's own room.
- **The number.** All tickets together are worth as much as before. With 32 nodes on two busy cores, 24 tickets of 64 claims gave batches of 137 rows against 162, and 53 µs a row against 48.
  So there are more than sixteen only while each is worth 256 claims.
- **The order.** Going by the rows that wait did as well, but needs to know how many clients a node has. Once all have been behind for 3 s they ask twice as often as before.

That small fleet keeps sixteen tickets, and its rate did not gain: 32,300 and 44,300 rows/s against 40,200 and 44,900 in turn, at 57 and 41 µs against 43 and 39. The machine's load was near 100, and the nodes' own CPU a row varied alike.
Its flushes rolled back less, 0.3 and 0.1% against 2.4 and 2.5.
An earlier pair had 48 nodes and 12,000 clients on six crowded cores, with the load, the standby and a delaying relay on one. Both builds collapsed with the server idle: 3,800 rows/s before, and 300 with 24 tickets.
The second was still in its first studies, and lacked the next section's change. We did not repeat it.

## Why replays waited

They were not bad rows, which run on their flush's backend. In our runs every row that was left to its session had given up on its form's first study.
[A crowd waits longer](tickets-for-a-backlog.md#a-cold-starts-tail), but it was counted for each form, and the load has many. All of them then queued for the one session backend, with reads and transactions behind them.
Now the crowd is all who wait for any study. A cold start of 32 nodes with 6,400 clients, on one core that is far too slow, in turn:

| | Before | After |
|---|---|---|
| Rows that ran alone | 1,856; 1,911 | 100; 73 |
| Rows/s in the first 8 s | 2,876; 2,544 | 3,045; 5,602 |
| Reads and transactions: p50, ms | 6,971; 6,791 | 4,391; 3,496 |

## The polls

| Poll | Change | By itself |
|---|---|---|
| The count of waits | `pg_stat_get_activity` clips each backend's query text, a character at a time. It is now called only for those in a transaction | 586 µs against 1,266, with 300 connections, 34 of them in a transaction. By arithmetic it costs more than before if over a third are |
| The look at the locks | All nodes' next looks fell due when [the bulletin](polls.md#one-look-for-all-nodes) ended, and each that came during the first one's read then read too. A ticket also dropped its backend's bulletin. Now it stays, and its poster renews it at half its time | None with 32 nodes: about 3 reads a second before and after. By arithmetic a hundred nodes made about 10 |
| A ticket's return | No transaction of its own | One round trip less for each |
| The load's reading, made rarer | Lost, in the last line of the model's table | |
| The census | Left. It needs every backend's name, which has no cheaper source, and already comes every 4 s | |
| The health check | Left. Each of its statements is evidence against a lost row, a second primary, a missed pause or a revoked login | |

Around a flush's rows we found no plain waste. A backend shows the report as its query while it commits and frees its claims, so those samples are probably the commit's. The sequence's test mostly waits.
