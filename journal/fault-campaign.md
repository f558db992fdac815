# The fault campaign

The audit can say that no row was lost or doubled. It cannot say that the proxy was any use: one that answered 08007 to
everything would pass. So the campaign needed a second check, that each failure had a cause.

## Design

**Which rows were sent?** The node's own counters would be the accused testifying. Noting every token on the wire means
millions of map entries a round. We rely instead on one fact: a node that cannot learn an outcome gives up that link. So
a rightly uncertain row is in the last exchange of some link, and the relay keeps only that.

**Partitions.** A relay that merely stops forwarding still acknowledges packets, so keepalives and `tcp_user_timeout`
never fire. Firewall rules need root. A socket filter that drops a random share of packets needs neither privilege nor
set-up, and gives real retransmission too.

**Full disk.** A file size limit gives EFBIG, not the server's 53100. The single test links an empty table's file to
`/dev/full`. The campaign fills a file system of its own, so WAL fails too.

**One fault at a time.** With overlapping faults nearly every failure has some excuse. The price is that combinations
are not tested. Each round starts a new cluster, so slow leaks are not either.

## What it found

In the proxy, all fixed:

| Finding | How it showed |
|---|---|
| A flush whose write never completed was called uncertain, though without its Sync it cannot commit | 164 rows with 08007 that the relay never saw |
| A replay was called uncertain when its link broke during the check of its statement, before its row was sent | One such row in 1.5 million |
| A COPY that was meant to check its table first committed, then failed to match its replies | About 40% of rows uncertain with no fault at all. The audit was clean; only the second check failed |
| Rows that a COPY's first round had turned away were called uncertain along with it | 10 to 16 rows a round |
| A replay on a hung primary waited without limit | A wait of 60 s in the stall test |

None lost or doubled a row. Once, a client that was owed 08007 got a bare reset while its node was paused, probably
because the second allowed for a last write ran out. We did not see it again.

In the tools: two rows were stored although their clients were told 57P01, and a few clients hung for good. We searched
the session code and found nothing. Both rows were a client's very first, on an overloaded machine. The load client took
over its socket from pgconn while pgconn's background reader was still waiting on it; that reader ate the success, and
the client later read a drain's FATAL as its answer. The hangs had been passing as "explained", because a wait of any
length could overlap some fault. A client left waiting now fails the round.
[changed-tests.md](changed-tests.md) lists the checks that were themselves wrong.

## Does the check catch a retry?

We changed one line of 1b70968 to park an uncertain flush's rows again, and ran one round of 14 faults on each table.
The table with no key had 1,617 duplicated rows, and 330 counters were too high. The boundary and parked-row tests
failed too.

## The long run

0d18824 with the two COPY fixes applied; 4,000 clients a campaign; three campaigns at once for 20 minutes, on 22 cores
that other work also used.

| Seed | Server | Forms | Faults | Left a sent flush uncertain | Rows acknowledged | Refused | Uncertain (stored) | Result |
|---|---|---|---|---|---|---|---|---|
| 11 | 18, with full disks | nokey, counter, returning, upsert, nothing | 434 | 234 | 37,145,039 | 85,888 | 207,531 (51,820) | clean |
| 12 | 15 | the same | 420 | 221 | 37,711,229 | 64,226 | 205,929 (56,875) | clean |
| 13 | 18 | returning, nokey, plain, counter | 420 | 226 | 38,753,639 | 70,219 | 180,376 (45,091) | clean |

Most refusals were clients that a draining node told to leave. The same seeds had failed on the two builds before, with
the COPY findings above. Before COPY, 2605909 was clean over 424 faults and 19.5 million rows; afterwards, 9e6625e was
clean over 124 faults and 16.5 million.

## Losing a node at 70,000 rows/s

9e6625e, 8 cores for the database and 7 each for nodes and load. The aim was no error elsewhere, clients back within 1 s,
and p99 under 25 ms within 2 s.

| Machine | Errors elsewhere | Clients back within | p99 before | p99 of the first four half seconds | Worst later |
|---|---|---|---|---|---|
| Idle at the start | 0 | 161 ms | 37 ms | 43, 23, 15, 12 ms | 1,061 ms |
| Idle at the start | 0 | 163 ms | 40 ms | 69, 21, 20, 31 ms | 86 ms |
| Idle at the start | 0 | 170 ms | 33 ms | 30, 11, 15, 25 ms | 27 ms |
| Running a test suite, three runs | 0 | 456 to 943 ms | 0.5 to 1.8 s | 1.5 s or more | 6.2 s |

All audits were clean. The first two aims hold. The third is not shown: the kill's own effect is gone within a second,
but p99 was over 25 ms before it, and other work was on those cores by the end of every run.

## Power loss

An immediate shutdown loses the server's WAL buffers but not the kernel's cache. So the campaign shows that a node waits for the
commit's write, and takes its fsync on trust. We first thought that only a separate machine could close that gap, and for long
none could be had.

One machine will do. Ext4 has a request, made for its own crash tests, that stops a file system without writing its cache or its
journal. On a loop device, what is then left is what a disk would hold. Copying the image while mounted would need no such request,
but takes seconds, during which writeback goes on. The server is stopped first, by an immediate shutdown, which syncs nothing. The
other order would hand it I/O errors, which a machine without power never reports.

It is a command of its own, and not a card in the campaign's deck, because it needs root, and because a promoted standby would
bring back what the primary had lost.

Build 52501ad, 1% bad rows, closed loop, ten cuts each. Each line was run once.

| Server | Form, mode | Clients | `synchronous_commit=off` in | Acknowledged | Uncertain (stored) | Audit |
|---|---|---|---|---|---|---|
| 18 | nokey, prepared | 4,000 | neither | 582,492 | 6,244 (387) | clean |
| 18 | nokey, prepared | 4,000 | the server | 787,841 | 9,151 (1,410) | clean |
| 18 | returning with contested keys, prepared | 4,000 | the clients | 923,098 | 8,832 (921) | clean |
| 18 | counter, literal | 4,000 | the clients | 511,435 | 13,405 (172) | clean |
| 15 | upsert, unnamed | 4,000 | the server | 822,696 | 13,370 (1,652) | clean |
| 15 | returning, prepared | 8 | the clients | 44,299 | 66 (23) | clean |
| 18 | returning, prepared | 1 | the clients | 7,706 | 9 (4) | clean |

The check can fail: with `fsync=off` one cut took 96% of the acknowledged rows, and direct clients with asynchronous commits lost
about 1,500 a cut.

Separate machines came later, and agreed (142ae2a; three nodes, 4,000 clients on 11 machines). The report had to be mended first, since it gave up
when its own connection to the database broke.

| Run | Cuts | Acknowledged | Uncertain (stored) | Audit |
|---|---|---|---|---|
| nokey, closed loop | The primary three times, a node once | 5,612,610 | 5,606 (337) | clean |
| returning, 70,000 a second, clients with `synchronous_commit=off` | The primary twice | 2,216,953 | 974 (171) | clean |
| Control, `fsync=off` | The primary once | 276,813 | 389 (0) | 132,015 lost |
