# The size of a batch

Unless a line says otherwise, figures are for the reference load: PostgreSQL 18 on 8 cores, three nodes, 4,000 clients and 1% bad rows,
with three runs of each commit in turn. Rates are in thousand rows a second. The host was shared, so compare only figures from one line.

The rule has since come to follow [all of a node's queues](price-of-a-flush.md).

## Problem

[0.1.0's rule](flush-policy.md) had thresholds tuned to one server and three nodes. Each node took its own load for the whole, so 16 nodes
sent many small flushes and reached 52 to 61% of the rate of three.

## The limit

A row costs the database about 27 µs in a large batch, so 8 cores can store about 296,000 a second. We reach about 228,000, with the cores 77% busy. A flush's fixed cost is that of about 15 rows.
A node spends 32 to 35 µs on a row (0.1.0: 46 to 48 on the same host), and about half of that is in system calls, which each client's read and write need.

## The rule

Small batches pay the fixed cost too often. Large ones wait too long, and use too few cores. The sum of the two is least at

    size = sqrt(15 x the rows that the server is working on, from all nodes) x crowding

A node learns its share of all rows from the server's statistics, so nodes need not know of each other. A batch is also cut so that about one in five
fails at most, and so that it takes the server no more than 80 ms.

## What was tried

| Change | Result |
|---|---|
| Crowding from a flush's cost against the best seen, with at most 50 ms of work in a batch | Collapsed. A crowded server made rows look slow, so batches shrank to 25-70 rows, and about 30 backends waited on `BufferContent` |
| Crowding from the server's wait events (39412d2, 73a6bc6) | Reference: 196, 214, 228 became 187, 217, 244, which is no change. Drawn workload 1: 71-73 became 74-98; 3: 40-51 became 58-68; 4: 97-105 became 127-137 |
| Counting only the time that the server works, and not the network or the commit (4461485) | At 70,000 rows/s, batches of 55-61 became 41-48, with a p99 of 7.3-9.4 ms. A row cost the database 34-40 µs instead of 28-32 |
| Waiting for company up to 8 ms times the crowding (cf27012) | 16 nodes: 115-154 became 150-165 |
| Reading the load on a flight's own backend, counting clients by Little's law, and waiting longer for locks when crowded (979acdf, 3e2bdd4, fc2f04e; measured only together) | 16 nodes: 147-165 became 189-203, which is 88 to 90% of three nodes. 100 nodes on one machine hold 70,000 rows/s, with a median of 37-48 ms and a p99 of 171-207 |

A flush's own time cannot tell a server whose flushes fight over pages, which wants larger batches, from one that waits for its disk, which wants smaller ones.
That was the first design's mistake. Wait events can, and all nodes see the same ones.

A node among 100 has one backend for flushes. It asked for a second to read the load, never got one, and so took itself for the only node. Runs on separate machines showed that.
With the reading mended, 100 nodes fell to 14,000 rows/s: waits to extend the table outlasted the short lock timeout, and flushes took them for an application's locks.
With indexes on disk the same timeout still aborted 2 to 11% of flushes, at 53-62. It is now in proportion to the usual flush (e5e682b), whose gain was not measured by itself.

## Slow rows

Rows that each take over a millisecond gain nothing from company, and need all of the server's cores. Twice that rule misfired.

- By the mean time of a row, a crowded server looked like slow rows. The simulation showed 16 nodes falling to 66. The rule now uses the least time lately seen.
- While rows go one by one, a flush's fixed cost looks like a slow row. A fault test that delays lone flushes by 10 ms waited a minute for a batch of two, and none came. Now a larger batch is
  allowed after 16 small ones. The first try allowed it for just one flush in eight, and the end of the next flush shut it again before any rows had gathered.

## The simulation

The rule does no I/O, so a test runs it against a model of a server whose rows cost 20 µs. It is cheap, and it finds collapses, but it is no measure of speed.

| Model | Rate | Rows a batch |
|---|---|---|
| 2 cores | 93 | 222 |
| 8 cores | 376 | 227 |
| 8 cores, 16 nodes | 356 | 121 |
| 64 cores | 2,940 | 166 |
| 64 clients | 43 | 24 |
| Indexes on disk | 74 | 91 |

## Left

- 16 nodes at 70,000 rows/s have a p99 of 22 to 25 ms and cost the database 45 to 47 µs a row. We aimed at 15 ms, and at 1.3 times the cost with three nodes.
- On separate machines, three nodes had a p99 of 23 to 24 ms before 4461485, and of 300 and 197 in the two runs after it. The host had grown noisier too, and the two were not told apart.
  On one machine the p99 did not rise.
