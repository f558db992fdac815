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
