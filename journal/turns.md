# More sets of startup parameters than backends

**Problem.** A statement runs only on a backend that [has logged in like its client](startup-options.md). Where more sets are busy than there are backends, they evict each other.
A hundred nodes with three backends each had a p99 of 80 ms with one time zone, and of 8.8 s with four. One node with `max-backends=4` showed the same cliff.

## What a turn costs

One new backend that served one select, by the server's log of durations: 4.6 ms for the process, TLS and SCRAM, 2.9 for our look at its login, and 1.4 for its first mark. Its first statement reads functions and types,
so the check fails: 16 of 18 such backends were swept. With its exit a turn took the server 22 ms of CPU here, and 40 on the separate machines.

## One login for each statement

A lone node gave a turn no least length, and served all queues in the order of arrival. So nearly each statement evicted a backend, and two backends served 55 to 65 statements a second however many were waiting.
A backend now first serves those that were waiting when it opened, for up to 250 ms. The longer the queue, the fewer logins each statement costs.

One node, `max-backends=4`, four zones, 2,000 clients, 2% reads and transactions, TLS and SCRAM, four cores for the server. One run each; latencies are p50/p99 in ms.

| Offered | Order | Rows/s | All statements | Reads and transactions | Logins/s |
|---|---|---|---|---|---|
| 5,000 | Of arrival | 4,948 | 1.6/503 | 478/978 | 55-63 |
| | **By turns** | 4,957 | 1.4/56 | 58/220 | 42-54 |
| 10,000 | Of arrival | 8,632 | 2.5/4,147 | 4,182/7,303 | 54-64 |
| | **By turns** | 9,901 | 2.6/141 | 139/322 | 27-36 |

## A hundred nodes

There a turn lasts 2 s, so a backlog is served anyway. These runs had 100 nodes, 24,000 clients in four zones and eight cores for the server, on a quiet 32-core machine.

**Turns as long as the server needs** were the first attempt: the time of the backend's login, times a half or a quarter of the nodes. With three backends each and 50,000 rows/s offered, the p99 was 7.4 s as it was, and 4.3 and 6.8 s so.
All three made 43 to 68 logins a second, which took nearly three cores. A saturated server's logins are slow enough for the longest turn in any case, so we dropped that.

**The wrong guess** was that each further backend helps. With four, or even with six, which is one for each zone, the server collapsed. Each backend had its own turn, so logins doubled. And under that load a lease often took 250 ms,
which counts as stuck, so a zone that had a backend took another's. Look-ups gave up on their lender too, and a tenth of the nodes had lost their own backend. So now, while logins take twice their quickest or the server is overloaded:

- No turn on a node ends while its youngest backend is within its own.
- A use takes no backend from another while its own lease is younger than a turn.

And a look-up waits for its lender for at least a turn. The three were measured only together, alternately, at 45,000 rows/s offered, for 12 s from 6 s after a ramp of 10.

| `max-backends` | Build | Rows/s | p50/p99, ms | Logins/s |
|---|---|---|---|---|
| 4 | Before | 29,900; 36,800 | 4,448/11,600; 2,585/9,929 | 54-137 |
| | **After** | 45,100; 44,600 | 481/4,551; 72/1,763 | 36-54 |
| 6 | Before | 38,300 | 4,608/11,362 | 65-82 |
| | **After** | 44,500 | 22/55 | 0 |

A first form counted the gap from the eviction. With 49 nodes on a server of three cores that changed nothing: a node's new backend was mostly still being opened when the gap ended.

## Why it was not removed

[It since has been](lent-backends.md), for the common parameters.

A hundred nodes with four sets need 400 backends for their sessions, and 200 more for flushes and for themselves. To stay within 400, a backend would have to serve other sets than its own.
But nothing changes what `RESET` gives on a live connection, and a transaction that has begun on one cannot move when a later statement turns out to reset the zone or read its source.
[Each design for that](many-nodes.md#sharing-backends-between-time-zones) gives a wrong time in some case. A client that runs `SET TIME ZONE` after its login has none of this cost.
