# A bound on the flushes of all nodes

The load is the reference one with TLS, 1% bad rows, 2% reads and transactions, default settings and `max_connections=400`, on PostgreSQL 18.6. Each figure is of one run.

## Problem

Earlier runs had 4,000 clients, 24 backends a node and no other work. With 16,000 clients that begin at once at 70,000 rows/s, on a 32-core machine with 8 for the database, the previous release
collapsed: 3, 16 and 100 nodes stored 31,200, 22,500 and 23,500 rows/s, with 77 to 148 backends waiting for `BufferContent`. Each node cut its backlog into as many flushes as it had backends.
Contention made a row cost 220 to 320 µs, so the backlog never ended.

## Two designs

| | Quotas, chosen | Lanes ([lanes.patch](lanes.patch)) |
|---|---|---|
| The bound | 1.5 times the flushes that are not contending, and 4 more, from the wait events that all nodes see | A fixed number of advisory locks |
| A node | Keeps to its part. With a fraction of a flush, it rests after each | Takes a lock before its rows and frees it before the commit |
| It acts | At the node's next reading, when a flush has ended | At once |
| On a server with room | Nothing | Four more statements a flush |
| A paused node | Holds nothing | May hold a lane until others time out |
| The number of cores | Is not needed | Must be guessed |

In turn on the 32-core machine, from a cold start, in thousand rows a second, with 8 lanes:

| | Quotas | Lanes |
|---|---|---|
| 16 nodes, 12 s | 64.7 | 57.7 |
| 100 nodes, 16 s | 54.0 | 56.1 |
| 16 nodes and a standby, 10 s after 5 | 78.5 | 73.3 |

We expected lanes to recover sooner. They did not, because by then pages were no longer the limit: half of the server's time went to sessions' backends.

## Each change

| Change | By itself |
|---|---|
| A quota for each queue, charged for committed flushes | Failed. Quotas of 0.1 to 0.2 left 50 to 70 flushes of 100 nodes contending. Rollbacks, replays and other queues were not charged |
| One for the node, charged for whole flights; with spaced small batches, rarer readings and a faster end to crowding | 16 nodes over 10 s: 46.1 became 69.3 thousand a second. Three nodes, a standby and one killed: normal after 9 s, against not after 11. 100 nodes: 69.1 became 68.0, with a third of the page waits |
| Rarer readings with many nodes | With 100, from 1,060 readings and 1.19 s of the server's time in 3 s, to 439 and 0.45 s |
| No further backend while logins take over twice the quickest | 16 nodes, 35,000 rows/s, 4 cores: 109 session backends after 2.5 s against 209, and normal after 5 s against not after 9. On the 32-core machine at 70,000 they still opened all |
| Nor while flushes exceed the bound | Overloaded on 4 cores, after 10 s: 56.3 became 68.0 thousand a second |
| Then only 32 brief statements at once, from all nodes | Not measured by itself. Without it, a run had 60 to 77 backends waiting for `LockManager` |
| A row waits for company for one flush's time and 8 ms, not for two flushes'; later 24 ms at most, while fewer than two are under way | The first has a test. Neither was told apart from the hosts' noise |

A new backend costs the server about 40 ms. When it is short of processors, every node's requests wait, and each node opened backends for them. Logins then took 700 ms.

In the model, rests of equal length made all nodes begin together again, so they are drawn at random. A flush that met a crowd has mostly waited, so a rest at most doubles the time between two.
With 100 nodes and no quota the model's median is 1.8 s after a stall, and with one 13 to 21 ms, but it relapses now and then.

## The question for separate machines

Written before they were started. One 32-core machine cannot hold the target's 40,000 clients, since a process there may have 20,000 open files.
Its nodes share 12 cores, its standby shares the load's, and it has no network. With 16,000 clients, sixteen nodes now work off a backlog there, and
a hundred barely do.

Does the bound hold with 40,000 clients, when a flush also spends milliseconds in the network and at a standby, which the wait events do not show? And
how far is the p99 above the network's own? The smallest cluster for that has a primary, a standby, a machine for each of 16 nodes, and ten for the load.

The first such run never left its cold start, and showed a slow state that one machine had hidden (below). The question for a
second series, with that mended and a load that rises gradually, is the same.

## On separate machines

[scaling.md](../docs/scaling.md#on-separate-machines) has the set-up. The limit of 24 ms was added during the second series, before the sixth line.
Lines are in the order in which they ran. "Stolen" is the cores that the primary's host took from its 8.

| Offered | Nodes | Build | Rows/s | p50/p99, ms | Hops | Batch | Database µs | Stolen |
|---|---|---|---|---|---|---|---|---|
| 70,000 at once, 20 s from cold | 16 | Before the last two changes | 67,700 | 2,128/6,722 | 5/46 | 725 | 77 | |
| 70,000 | 16 | Without the 24 ms | 69,100 | 28/564 | 6/38 | 71 | 65 | |
| The same, a standby, one killed | 16 | The same | 72,300 | 318/2,177 | | 825 | 65 | 0.7 |
| 70,000 | 100 | The same | No audit | | | 190 | | 0.3 |
| 70,000 | 16 | Previous release | 15,000 | 5,001/9,912 | | 56 | 345 | 1.4 |
| A standby | 16 | New | 59,000 | 1,571/5,521 | | 753 | 74 | 1.6 |
| One killed | 16 | New | 50,700 | 2,279/7,950 | | 735 | 93 | 1.7 |
| A standby | 16 | Previous release | 37,000 | 4,846/9,888 | | 68 | 147 | |
| 70,000, debug log | 16 | New | 69,100 | 59/1,656 | 7/41 | 141 | 71 | |
| 70,000 | 100 | Previous release | 6,700 | 5,001/9,904 | | 26 | 899 | |
| 70,000 | 100 | New | 29,200 | 3,832/9,921 | | 200 | 200 | 0.4 |
| 35,000 | 16 | New | 34,500 | 40/247 | 9/78 | 45 | 104 | 1.1 |
| The same, a standby, one killed | 16 | New | 33,900 | 141/2,400 | | 97 | 128 | 1.3 |
| The same | 16 | Previous release | 19,300 | 3,838/9,773 | | 38 | 247 | 1.6 |
| 35,000 | 100 | New | 25,100 | 1,992/9,986 | | 90 | 239 | 0.4 |

The fourth run's clients were still waiting for replies when the report gave up on their records after 20 s, so its audit failed as unrecorded. Later runs allowed 45 s. The other fourteen audits were clean.

**The slow state.** In the first run batches stayed at 1,300 to 1,750 rows and the median at 350 ms, while the database was 40% idle. On a crowded server a row waited for twice a flush's time, and over
this network a flush of that many rows took half as long as they took to gather.

## What limits each miss

[many-nodes.md](many-nodes.md) follows these up, and corrects the guess about 100 nodes.

| Miss | Evidence | To try next |
|---|---|---|
| 16 nodes, with or without a standby | The database uses 55 to 60% of its cores, the tunnels some more, and the host takes up to two. Any stall then makes a backlog, with batches of 700 to 1,000 and all 340 backends open. In calm seconds the p99 was 69 to 125 ms. The 24 ms is not shown to help, and the two worst runs had it | A primary with steady cores. Closing backends that a peak opened |
| A killed node | At 35,000 rows/s a row's cost rose from 100 to 350 µs for two seconds, as 2,500 clients logged in and prepared again. We did not profile that | Count what a login and a first Parse ask of the server |
| 100 nodes | Each has three backends. Two that we looked at had replaced one 58 and 69 times in 45 s, and had about 200 clients waiting for their one session backend. Those waited 30 s and were refused. Likely, a new backend needs look-ups and a barrier, whose backends replace it. Ten such nodes on an idle server replaced none after their start | A budget of three in which no use takes another's backend |
