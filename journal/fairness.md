# A quiet client beside a flood

**Problem.** One table's, tenant's or role's flood should leave a quiet one's p99 within twice its own. `carpoolbench tenancy flood-table` showed 13 to 32 times.

## Where the time went

A quiet table already had its own queue, and a flood may take only three quarters of the flush backends. We timed the quiet rows inside the node, on a machine with a load of 70.

| Quiet rows beside 2,000 flooding clients, µs | Parked: p50, p90, p99 | In their flush | Until their session wakes |
|---|---|---|---|
| Before | 35, 3,488, 7,326 | 851, 2,976, 6,417 | 11, 55, 475 |
| With quiet queues | 17, 35, 209 | 347, 757, 3,637 | 6, 13, 113 |

The node's whole work sets how long every row may wait for company, and its quota how long every flight waits for its turn. So the flood made the quiet rows wait, though they were a thousandth of the load.

## The rule

A queue is quiet if a flush for each of its rows would keep it under a tenth of an even part of the node's work. Its rows then leave at once, and its flights need no turn.
All quiet queues together so add a tenth at most, and a lone queue or equal ones are never quiet.

In the model of `batch`, with a share of a quarter, the p99 of a queue with 500 rows a second is 1.45 ms alone. Beside 300,000 it was 10.1 ms, and is 1.75.
With 2, 4, 12 or 100 queues under Zipf's law the model's server did the same work as before, within 2%.

## The figures, and the miss

A quiet machine with 32 cores, one node, 2,000 flooding clients and 600 quiet requests a second; three runs, with a share of a quarter. The quiet ones are timed by `pgbench`, in a process of its own.

| p99, ms | A quiet insert | A quiet transaction | The flood, thousand rows a second |
|---|---|---|---|
| No flood | 1.9 to 2.3 | 2.6 to 3.0 | |
| Before | 6.5 to 11.1 | 6.0 to 6.2 | 135 to 140 |
| Quiet queues | 4.8 to 6.4 | 7.3 to 9.3 | 125 to 134 |
| And at most two flushes at a time for any queue | 5.3 to 6.3 | 7.6 to 7.7 | 120 to 123 |

**The target is missed:** an insert's p99 is 2.2 to 3.4 times its own, and a transaction's about three times. The second design, to leave the server idle cores, gained nothing, and is one line that was not kept.
So we believe that what is left is the commit, which must write out the flood's log too; we did not time that. Only a table's flood was measured so. A tenant's or role's has its own queue in the same way.

The flood lost 4 to 7% to the quiet rows' own flushes, and the variants ran in a fixed order. The main job comes first, so the share was then cut to a tenth, which we have tried only in the model.

**A wrong guess:** that the benchmark's 13 to 32 times were the node's. Its quiet clients share a process with the flood's, and on a busy machine mostly waited for that. On the quiet one it showed 3 to 6 times.

## Beside a direct client

What could a node do at best? A quiet client with a direct connection shows that, since it meets only the server. Two `pgbench` processes each sent 400 inserts a second for 4 s, one directly and one through the node that had the flood.
A quiet machine with 32 cores, PostgreSQL 18 on eight of them, its log on the disk; one run each.

| p50, p90, p99 in ms | Direct | Through the node | The flood, thousand rows a second |
|---|---|---|---|
| No flood | 0.53, 0.88, 1.49 | 0.87, 1.29, 2.15 | 0.3 |
| A flood at a set rate | 1.14, 1.80, 2.54 | 1.69, 2.56, 3.71 | 70 |
| A flood at full speed | 1.09, 1.99, 3.83 | 1.66, 3.07, 6.24 | 122 |

At 70,000 rows a second a quiet insert's p99 is 1.7 times its own, by either way. At full speed it is 2.9 times through the node, and **2.6 times directly.** So the target of 2 is missed on the server, and no order of work in the node can meet it.
Only holding the flood back would, at up to 40% of the main job's rate. We did not build that. The commit's share was still not timed apart.

## A tenant's and a role's flood

The same machine, two runs each of `carpoolbench tenancy --rounds 1 'flood-tenant --quiet 60 --warm-up 2s --duration 4s'`, and of `flood-role`. The quiet clients here share a process with the flood's, and 2% of their requests are reads and transactions, which can set the p99.

| The quiet clients' p50 and p99, ms | Alone | Beside the flood | Ratio of the p99s | The flood, thousand rows a second |
|---|---|---|---|---|
| A tenant's | 1.7, 3.5; 1.4, 3.1 | 2.4, 9.9; 1.8, 13.0 | 2.8; 4.2 | 125; 142 |
| A role's | 1.6, 3.6; 1.5, 3.2 | 2.6, 14.5; 3.1, 18.5 | 4.0; 5.9 | 124; 123 |

**Both are missed,** by as much as a table's flood is by this method (3 to 6 times). The median is 1.3 to 2.1 times its own, and no request went unserved. No direct client ran beside these.

The second design, [at most two flushes at a time](two-flights.patch), then took turns with the first on those two loads. Every audit was clean.

| Three runs of 3 s | The quiet clients' p99, ms | With two flushes at most | The flood, thousand rows a second | With two at most |
|---|---|---|---|---|
| A tenant's flood | 12.9, 12.3, 10.7 | 8.6, 9.6, 11.5 | 118, 132, 143 | 115, 122, 126 |
| A role's | 14.4, 14.2, 13.4 | 9.0, 10.0, 11.0 | 118, 117, 131 | 131, 139, 134 |

It takes a quarter off, which is still about three times the clients' own. A fixed two would bound a larger or a distant server, so it stays out.

## What stops it

Two designs were built, quiet queues and a bound on a queue's flushes, and [three more](overload.md#whose-delay-it-is) for a node whose own cores are full. The first is kept.
The least that any node could reach is a direct client's 2.6 times, so the target needs a flood that is held back, and the main job's rate would pay for it.
