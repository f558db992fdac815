# Where a node's time goes

The targets were 25 µs of a node's CPU for a merged row, and a p99 of 5 ms at 70,000 rows/s. **Both are missed:** 37 to 39 µs, and 6.7 to 7.5 ms.

## The limit

A bare server in C read one request and wrote one reply for each of 1,333 connections, on loopback, with its client on another core. Its µs for a request, in three runs:

| | Saturated | At 23,000 a second |
|---|---|---|
| `epoll`, `recv` and `send` | 8.2, 9.2, 8.5 | 14.1, 14.6, 14.5 |
| The same calls in batches, by `io_uring` | 9.5, 8.7, 10.4 | 13.3, 13.3, 13.9 |

The `send` is 6 to 12 of those, since it delivers the packet and wakes the reader's core. So batching the calls gains nothing. The benchmark's own clients take 24 µs for a row when saturated, and 50 at the fixed rate.

## A row's CPU

Stacks from `perf`, for reference rows with 1% bad ones and 1% other work. Three nodes shared two cores of a busy machine, each with 300 clients.

| µs for a row, of 47.6 | Ours | The kernel's |
|---|---|---|
| Sending the reply, reading the request, and polling | 1.7 | 13.5 |
| Decoding, lexing and parking | 7.3 | 0.3 |
| Waking its client and writing the reply | 2.4 | 0.1 |
| [Prefetching](prefetching.md) for those two | 2.7 | 0.1 |
| The flush, with its suspects | 4.6 | 1.3 |
| The 1% of other work, with leaving the dock | 4.9 | 2.6 |
| Go's scheduler, monitor and collector | 1.4 | 3.9 |
| The rest | 0.7 | 0.2 |

The node is busy, not waiting, and no part of ours is over a sixth. **The kernel's 22 µs and the flush's 4.6 are over the target before a request is decoded.** TLS adds 1 to 10 µs, mostly cache misses in its ciphers.
A client with TLS keeps about 16 KB of heap and 10 KB of stack, and the collector lets garbage grow by as much again.

Each change was measured against the node without it, both running at once on the same cores and under one load:

| Change | Load | Before | After |
|---|---|---|---|
| **No system call under 256 KB is announced to the scheduler.** Each such call after an idle moment had started the runtime's monitor, which then ran every 20 µs | Paced | 80.1, of which the monitor 5.9 | 74.0; 1.5 |
| **The dock keeps its goroutines,** since each new one grew its stack | Saturated; growth only | 1.3 | 0.4 |
| **[Prefetching](prefetching.md),** with 4,000 clients | TLS; TLS; plain | 85.5, 71.9, 68.3 | 70.3, 68.6, 61.8 |
| **`DEALLOCATE`, `Close` and pools' resets are answered in the dock** | PDO's messages | 90.6 | 73.5 |
| **So is a `Describe` without a Sync** | Postgrex's | 60.4 | 46.9 |
| **A docked client's read rides [a convoy](convoys.md#few-clients-pipelines-and-lent-backends) even alone** | Saturated | 46.4, 45.1, 46.4 | 44.5, 42.4, 44.9 |
| A client docks again at once after other work | 5% selects | 56.5 | 58.3 |
| Profile-guided compilation | Saturated | 43.3, 45.0, 47.6 | 44.7, 45.0, 46.3 |

The bold ones were kept. On a quiet machine, with an 8-core primary, three nodes and 4,000 clients, they add up to less. Three alternating runs, in which other changes to flushes came along:

| | Before | After |
|---|---|---|
| Saturated: µs a row | 40, 39, 38 | 38, 37, 39 |
| At 70,000 rows/s: µs a row | 55, 53, 55 | 53, 50, 51 |
| Median, ms | 3.9, 3.5, 3.6 | 3.6, 3.2, 3.5 |
| p99, ms | 7.2, 7.0, 7.3 | 7.5, 7.0, 6.7 |

Not built: a cache of simple queries' skeletons. Lexing is 2 µs of the reference row, and 5 of 82 where most drivers send literals.

## A row's waits

A patched node noted each row's times at 70,000 rows/s. The host withheld about a core, so the tail is twice the usual one.

| ms inside the node | The median rows | The slowest 1% |
|---|---|---|
| Waiting for company | 1.2 | 2.2 |
| For a backend | 0.05 | 0.2 |
| **The flush, of 50 rows** | **2.8** | **12.5** |
| For the reply's turn | 0.3 | 1.3 |
| Second attempts | 0 | 0 |

So the slowest were slow because their flush was, on a server that was a third busy. To wake a sleeping core of this virtual machine takes up to 100 µs, and a flush needs that four times.

The node's own largest wait came ahead of those: [the dock rested](waking-threads.md) for up to 0.5 ms between looks. That had saved a fifth of its CPU, but mostly by starting fewer goroutines and waking the monitor less. Now it saved 2 µs, so **the rest is gone** ([patch](resting-dock.patch)):

| | µs a row | Median | p99 |
|---|---|---|---|
| With rests | 49, 49, 50 | 4.1, 4.0, 4.2 | 7.8, 7.8, 8.4 |
| Without | 53, 50, 51 | 3.6, 3.2, 3.5 | 7.5, 7.0, 6.7 |

## A merged read

With 1,000 clients a read takes 16 to 20 µs. System calls are 60% of that, and the `send` alone 50%. A node's cores were only 85% busy, since Go looks at the network only when a thread has nothing to do: all replies went out, then all requests were read, and then it waited for the server.
Thousands of reads a second on the quiet machine:

| Design | Runs | Mean |
|---|---|---|
| Before all these changes, and others that show each request and bookmark it | 176, 174, 182 | 178 |
| After, with every client prefetched | 168, 169, 155, 145, 174, 162 | 162 |
| That, and the dock yields to a new convoy | 164, 163, 172, 159, 154, 150 | 160 |
| **That, and a crew with a backlog looks for requests itself** | 158, 195, 170 | 174 |
| Both | 171, 163, 186, 173, 171, 168 | 172 |

The second line is why only clients that have been silent for 15 ms are now prefetched. The final build was measured only on a busy machine, where it got 1.9, 1.7 and 1.95 times PgBouncer, and the first line's build 1.9, 1.4 and 2.0.
