# Client I/O and the proxy's CPU

## Problem

The aim was at most 25 µs of proxy CPU a row at saturation. The first version took 32 µs with clean rows and
40 µs with 1% bad ones. The load generator, which only writes a request and reads a reply, takes 25 µs on the
same machine.

## Profile

The kernel has 57% of the proxy's samples: a write, which on loopback also delivers the packet and wakes the
reader, and two reads, of which one finds nothing. No function of ours has more than 2%. That is the look of
cache misses, with 4,000 sessions each touched once in 15 ms.

## Trimming

Finding a prepared statement's template by a hash, without lexing it (11% of samples), one channel in place of a
select (7%), and a faster JSON validator (4%) brought it to 29-32 µs, with no allocation for clean rows.
Transparent huge pages changed nothing, and three threads a process in place of twelve gave 28 µs.

## Other designs

Three sketches that only read a request, hold it for 10 ms in a group of 330, and write a reply. Three
processes, 4,000 clients, about 300,000 requests a second, three runs each:

| Design | µs a request |
|---|---|
| A goroutine for each connection, which is woken to write its reply (ours) | 18.9-20.0 |
| The same, but the flush writes the replies, and the goroutine goes straight back to reading | 19.1-21.7 |
| Two threads on their own epoll sets, with no goroutine for a connection | 15.0-15.2 |

We had expected the second to save a wake-up's worth; it saved nothing. The third saves 4 µs, which would leave
us near 26, at the price of a second, non-blocking copy of the session's protocol code that could not serve
TLS. The database is the bottleneck and nodes are cheap to add, so we kept the goroutines, and the aim of 25 µs
is missed on this machine. The sketches were not proxies, and were not kept.

A client that is alone pays for every hand-over between threads, so a batch of up to 8 rows is flushed on the
goroutine of the client that starts it. That took a lone client's proxy CPU from 290 to 222 µs a row.
