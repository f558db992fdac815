# Prefetching a client's memory

## The problem

A merged row cost a node 35 to 45 µs, and 65 with TLS and 13,000 clients. No function had more than 2% of a profile. But `Overhead`, a TLS method that returns a constant, took 0.23 µs a row: one cache miss.
This machine has no performance counters, so a small program measured what a miss costs, over 128 MB:

| ns for a cache line | Each load waits for the last | 64 lines are prefetched first |
|---|---|---|
| Scattered | 209 | 10 |
| In runs of 4 or 16 | 71, 76 | 8, 10 |
| Scattered, on huge pages | 175 | 7 |

A request follows some 25 pointers through its connection, TLS, session, statement and row, and its reply and its flush do so again. Among thousands of clients none of that is still in a cache.

## The design

When the dock has served a client, it lists the memory that the next turn will need: that of a request, or that of a reply. Before it serves eight clients, it reads one byte of each line in their lists. A flush does the same for its rows.

Three nodes ran at once, on the same two cores and under one load of reference rows, with 300 clients each. So the machine's drift hit all alike. A cell has the node's µs for a row, in two runs, and then the part outside the kernel.

| Design | Without TLS | With TLS |
|---|---|---|
| None | 47.1, 52.5; 27.4, 30.6 | 57.6, 55.7; 34.9, 33.9 |
| **Plain loads in Go** | 45.8, 51.6; 25.8, 27.9 | 54.6, 52.4; 32.7, 31.0 |
| The processor's prefetch instruction, and the ciphers' memory too ([patch](prefetch-instruction.patch)) | 44.0, 48.0; 23.3, 24.8 | 53.6, 47.2; 29.8, 29.1 |

The instruction gains twice as much, since nothing waits for it: it spent 1.5 to 2.4 µs on a row's 200 lines, where loads spend 3.0 to 3.8. **It was left out,** because it needs assembly, and the system is to be written in Go.
That design also found the ciphers by reflection on `crypto/tls`'s private fields. Without that, four or five misses stay in each TLS row.

With 4,000 clients for each node, plain loads saved 5 to 18%. But 1,000 clients that read back to back lost by them, since their memory is still cached. So only a client that has been silent for 15 ms is prefetched.

We had expected plain loads to do nearly as well, and the whole to save 15 µs. But much of the flat profile is cold code, not cold data.

| Not built | Why |
|---|---|
| One allocation for all of a client | By the first table, neighbouring lines still take 70 ns each |
| Huge pages | They save a sixth of each miss |

## Deleted

It read memory that other goroutines write, hidden from the race detector. And the main job is bound by the server. So it was timed again, on a quiet machine with 32 cores and PostgreSQL 18.
The builds took turns at `carpoolbench run --seed N --warm-up 3s --duration 4s --no-ceiling`, with seeds 2001 to 2003. Every audit was clean.

| | With (965b0ce8) | Without |
|---|---|---|
| Thousand rows/s | 138\*, 173\*, 203 | 186, 207, 208 |
| The nodes' µs a row | 48\*, 42\*, 37 | 39, 36, 37 |
| History seeds 2021 to 2023: thousand rows/s | 119\*, 114, 118 | 141, 102, 120 |
| The nodes' µs a row | 51\*, 49, 51 | 45, 54, 49 |

A star marks a run whose host took processors away. The other pairs differ as their direct rates did, or not at all. So with 1,333 clients a node it gains nothing that these runs can see, and it is gone.
[The patch](prefetching.patch) brings it back. Nodes with 4,000 clients each, where it had saved 5 to 18% of their CPU, were not timed again.
