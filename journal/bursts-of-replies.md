# Bursts of replies

## The problem

On separate machines, with 13,000 clients for each node, a stall of the standby left some requests waiting for 2 to 8 s after it was over. When the standby came back, hundreds of flushes committed at once, and a node wrote all their replies within milliseconds.
Its interface, whose queue held 2,000 packets, dropped 11 to 14%. Each reply is one packet on its own connection, so TCP paces nothing. It sends all the lost ones again at the same moment, and they overflow the queue again, at doubling intervals.

## Options

| Option | Verdict |
|---|---|
| Spread a flush's replies over its own duration | It doubles the cycle of clients that wait for each reply. And the burst is of many small flushes, not of one large |
| Slow down when replies are lost | The node hears of a loss only 200 ms later, so the first burst is unprotected. A lossy link would slow it for nothing |
| **A bucket of 500 replies for the node, which fills at 50,000 a second, or at twice the recent rate** | No steady load is held. A backlog of 13,000 takes about 0.2 s, on a fast network too |

The costs are uneven: an overflow takes seconds, and the bucket tens of milliseconds. Clients on loopback are exempt, and so are those outside the dock, which has nearly all that are in large batches.

## Measured

The dock alone, with 6,000 connections that are all kicked at once. A token bucket (`tc tbf`) passed about 120,000 packets a second, and queued 1,000. Three rounds each, in turn:

| ms | Median | p99 | Slowest |
|---|---|---|---|
| At once | 49, 46, 56 | 257, 449, 265 | 257, 751, 265 |
| Spread | 51, 52, 51 | 101, 101, 101 | 101, 101, 101 |

An interface that takes fewer than 50,000 packets a second still overflows, though by less.
