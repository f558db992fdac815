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

When the dock has served a client, it lists the addresses that the next turn will need: those of a request, or those of a reply. It prefetches that list one client ahead. A row carries such a list for its flush.

| Option | Verdict |
|---|---|
| Read a byte of each line of four structs ([earlier](node-cpu.md#a-merged-row)) | 4%. It missed the buffers and TLS, and its reads raced |
| **A list of addresses, and the processor's prefetch instruction** | It cannot fault or race, so a stale list costs only time. It needs a few lines of assembly for each architecture |
| One allocation for all of a client | By the table, neighbouring lines still take 70 ns each. Not built |
| Huge pages | A sixth of each miss, by the table. Not built |

`crypto/tls` does not export its ciphers, so their addresses are found by reflection, once. A test fails if a new Go moves them.
