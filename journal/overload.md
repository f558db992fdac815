# A flood beside a quiet table

15,000 clients insert at full speed for 4 s, sit idle, and leave, while 100 others insert 1,000 rows a second into another table. 2,000 clients
already saturate this server. One node, 12 cores of a shared machine, single runs, every audit clean:

    carpoolbench run --cores 3 --proxies 1 --no-ceiling --clients 100 --rate 1000 --surge 15000 --duration 32s --every 2s

## The rate

In a closed loop, 2,000 clients got 104,000 rows/s and 18,000 got 103,000. Nothing had to change. The floods got 87,000 to 122,000.

## Memory

| Resident, MB | Peak | Idle clients | After they have left |
|---|---|---|---|
| Before | 431 | 431 | 431 |
| Two collections once the load has ebbed | 429 | 256 | 205 |
| And a session stops its timer when it ends | 412 | 259 | 115 |

A row allocates almost nothing, so no collection came. And each client's `park-timeout` timer kept its whole session alive for 30 s after it had left.
The first guess for that was stale pointers in the flush's buffers; clearing those changed nothing.

## The quiet table: missed

Its p99 is 3 to 10 ms at rest, mostly 20 to 40 ms in a steady flood, and 100 to 260 ms in the flood's first two seconds. In the steady part
the server's cores are 80% busy, with backends queued for the WAL, which the quiet table shares. At the start the node itself uses about 4 of its 5 cores.

| Attempt | p99 of the flood's seconds, ms |
|---|---|
| None | 116, 198, 240, 24, 21, 21, 63 |
| Clients in batches of 256 or more dock after 2 inserts, not 10 | 69, 112, 24, 41, 89, 26, 26 |
| The quiet tables' queue skips the node's quota of flights | 108, 133, 86, 28, 30, 27, 29 |
| Both | 68, 264, 242, 107, 30, 143, 29 |

Neither gain stands out from the noise, so neither was kept. With `--max-backends 12` the two worst 2 s had 84 and 58 ms, against 219 and 131, at the same rate.
That points to the number of the flood's flushes, and is where to go on.

Since queues [widen by steps](price-of-a-flush.md), one run with a smaller flood, of 6,000 clients, had 23 to 39 ms in each half second, against 6 to 10 in most at rest. That is still a miss.

### Whose delay it is

The guess above was wrong, at least where the node is as busy as the server. Three probes ran beside a closed loop of 5,000 TLS clients, with three cores for the server and four for the node: a direct insert into a quiet table,
an empty query that the node answers itself, and the same insert through the node. Their p50/p99 were 1.3/7, 2.3/14 and 7.2/25 ms. With at most four flushes for the flood, the last was still 5.1/21.

So most of it is the node's. Go looks at its sockets when a core runs out of work, or else every 10 ms, and the dock's crew fills every core. A quiet row meets that twice: when it arrives, and when the server answers.
The variants took turns each second within two runs of 17 s. Latencies are p50/p90 in ms, since the host's stalls set the p99 of all three probes.

| The crew | Run | Direct | Empty query | Through the node | The flood, rows/s |
|---|---|---|---|---|---|
| As it is | 1 | 0.8/5.0 | 1.3/4.9 | 9.3/17 | 104,000 |
| Leaves one core free | 1 | 0.5/3.0 | 0.4/3.3 | 5.7/12 | 84,000 |
| A member of a full crew leaves after 64 connections | 1 | 0.5/2.8 | 0.5/1.8 | 5.8/9.7 | 91,000 |
| After 16 ([patch](crew-gives-way.patch)) | 1 | 0.5/2.8 | 0.4/2.3 | 3.4/7.8 | 88,000 |
| As it is | 2 | 0.6/5.2 | 1.6/7.0 | 10/19 | 101,000 |
| After 384 | 2 | 0.6/6.9 | 1.0/5.3 | 8.2/19 | 95,000 |
| After 128 | 2 | 0.5/3.6 | 0.6/2.9 | 7.0/12 | 96,000 |

It is a real trade-off: a good half of the quiet table's latency for 15% of a saturated node's rate, whose batches halve. None was kept. A node has this delay only when its cores are full, and that is when the rate matters most.
