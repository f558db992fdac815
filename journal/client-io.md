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

We had expected the second to save a wake-up's worth; it saved nothing. The third saves 4 µs. At first we left it, believing
that it needed a second, non-blocking copy of the protocol code and could not serve TLS. Both beliefs were wrong.

## The dock

A request stays in the read buffer until it is answered, so the ordinary code can try it without blocking and give up at no
cost. And Go's TLS lets a read be repeated after a temporary error. So a client keeps its goroutine, and lends its socket to
an event loop only while it does nothing but insert into batches of 16 or more. Whatever else happens, a bad row or a cancel
included, wakes the goroutine to carry on from there. Pass-through and lone clients never meet the loop.

Dropping the goroutine altogether would have saved its 8 KB of stack. It would also have needed our own deadlines and blocking
reads for every client, and put the loop between each passed-through query and its backend.

The socket must leave Go's poller, or each packet wakes both. Go lets go of one only by closing it, so docking duplicates the
descriptor. A docked row sets no timer, since one left from an earlier row will do, and makes no read that finds nothing.

Ways for the loop to wait, one run each in turn on one machine (commit `b9b687a` has them all, behind switches):

| Design | Clean, saturated: thousand rows/s | µs a row | At 70,000 a second: µs a row | 512 clients: thousand rows/s |
|---|---|---|---|---|
| No dock (the host was busy in this run) | 239 | 32 | 58 | 96 |
| A thread blocks in `epoll_wait` | 263 | 21 | 34 | 114 |
| The same, sleeping 100 µs between looks to gather events | 261 | 24 | 36 | 106 |
| That sleep on a timer in Go's poller | 197 | 23 | 44 | 49 |

We had expected the sleep to save most of the wake-ups at moderate load. It saved nothing. With the timer, the likely cause of
the collapse is that the thread which had been in Go's poller went on to block in ours, and left the backends' replies unseen.
A blocking thread can cause that too, if rarely, so the epoll set is itself watched by Go's poller. On another machine that gave
324,000 rows/s at 22 µs and 39 µs at 70,000, against 293,000, 22 and 35 for the blocking thread, and 293,000, 29 and 59 with no dock.

Saturated with 1% bad rows, that dock then lost about 4% to no dock at all, and its p99 was 4 ms longer. Its batches gave the cause away:
395 rows where the policy cuts at 330. A client's own goroutine blocks just after it starts a flush, so the flush runs next; the
loop went on to other clients first. Now it yields there, and the poller serves nobody itself. Two runs each, in turn:

| Design | Thousand rows/s | p99, ms | Batch |
|---|---|---|---|
| No dock | 393, 402 | 16.0, 15.6 | 332 |
| The dock, with the poller serving four clients itself | 374, 394 | 19.4, 18.3 | 379, 388 |
| The same, yielding to a new flush | 379, 391 | 17.4, 17.9 | 332 |
| **Yielding, and the poller only polls** | 403, 427 | 15.4, 14.8 | 328 |

Two bugs got past the first tests. A client that stopped reading had its next row parked behind the unsent reply, which a fault
test noticed. And a socket that came back from the dock reported timeouts as a file does, which TLS took for final; those
sessions spun until their clients gave up, and the benchmark's count of uncertain rows showed it.

## What stops 12 µs

Of the 22 µs that a clean row now takes, the one `send` is 9.2, of which about half is the kernel delivering the packet to the
load generator on loopback. The one `recv` is 1.6 and epoll 0.9. That is 11.7 µs before any work of ours. Encoding and sending
the flush is 1.8, and most of the rest is the first touch of each session's memory. Batching system calls through io_uring
would save their entry, about 0.4 µs by this profile, and none of the TCP work.

Those are a fast host's figures, where the final build takes 17 µs. On most hosts everything costs half as much again: 27 to 30 µs, with the
aim at 25. Taking turns on such a host with 1% bad rows, the dock used 26 to 29 µs and no dock 30 to 34. So the aim is met only on the fast one.

Four more ideas changed nothing that we could measure. Three runs each; the host's speed drifted, so the figure is the proxy's CPU a row over the load generator's:

| Design | Ratio |
|---|---|
| As it is | 1.07, 1.12, 1.00 |
| Load all the cache lines of eight sessions before serving them, so that the misses overlap | 1.08, 1.08, 1.04 |
| A goroutine for each 96 waiting clients, and not each 8 | 1.07, 1.07, 1.00 |
| Four crews, so that one goroutine reads a client's request and writes its reply | 1.00, 1.00, 1.00 |
| Huge pages for the heap | 1.12, 1.12, 1.04 |

The crews' ratio is lower because the generator's cost rose; the proxy's own was 28, 27 and 24 µs, against 29, 29 and 22. The same build took 22 µs
in a minute when the host had no other work, and 29 when it had.

## Passing through

256 clients' transactions ran at 0.78 to 0.91 of PgBouncer's rate. Both leave the database about 82% busy, with a third of its backends waiting to write WAL,
but a transaction of ours costs it 45 to 80 µs more, for the probes that keep a session's state exact. Three runs each, or five for the last:

| Design | Outcome |
|---|---|
| Lend sessions the reserves of flushes and replays, for 20 backends in place of 16 | No gain, nor with 25: the new backends wait for pages |
| No `DISCARD SEQUENCES` at all: wrong, but a bound | No gain |
| One or two threads for each node, which then seldom sleep | A quarter to a half less CPU in the proxy, and at most 8% more transactions. Merging needs the threads |
| Hold `BEGIN` back until the next statement | Not built. It would save a third of the server's wake-ups, but `now()` could then be later than the reply to `BEGIN` |
| **The probes share the Sync of the `COMMIT`** | 25 µs less on one idle connection, but only 2% more transactions under load, which is within the noise. Proxy CPU fell in each of five pairs |

## A lone client

A client that is alone pays for every hand-over between threads, so a batch of up to 8 rows is flushed on the
goroutine of the client that starts it. That took a lone client's proxy CPU from 290 to 222 µs a row.

A lone client's query still cost 125 µs of proxy CPU, and 45% of that was Go's monitor thread, which the first system call after
an idle moment wakes. Small reads and writes now bypass the scheduler's hooks (`internal/socket`). In two pairs of runs that
gave 84 and 89 µs against 120 and 125, and 2 to 8% more queries a second.
