# Where the time goes at full size

The full size is 70,000 statements a second from 40,000 clients, with TLS, SCRAM, 1% bad rows, 1% reads and transactions, and a synchronous standby, for 70 s over a checkpoint.

## One machine first

Four load processes, three nodes, the primary and its standby shared 32 cores with test suites. The rate was held and the audit was clean, but the median was 0.5 s, and the load itself sent 0.2 s late.
That says nothing of the nodes.

## The question for separate machines

Written before they were started. With a real network between clients, nodes, primary and standby, how far is a request from the least time that its three round trips need, and who is busy or waiting meanwhile?
What do a killed node and a failover cost at that peak? Loopback hides the packets, which we expect to be most of a node's work, and on one machine the roles take each other's cores.
The smallest cluster that answers it has 8 cores each for the primary and its standby, three nodes of 8 cores, thirteen more of 3, and eight load machines of 4.

## The first table

Build `800e7e40`, PostgreSQL 18.6, default settings, `carpoolbench fleet` with seed 801. One run for each column, and every audit was clean.
The machines are virtual and their network is tunnelled. Hosts took 1 to 20% of a machine's cores, and 44% of one.

**The limit** is counted from parts that were measured on the same machines. A client's round trip to a server that answers at once took 2.6 ms, and a node's to the database 2.4.
A lone commit with the standby added 2.05 ms to a round trip, and 100 clean rows need 1.2 ms of CPU. That is 8.3 ms. The two hops' own p99s add up to 17 ms, or 40 with sixteen nodes.

| | The limit | 3 nodes | 16 nodes |
|---|---|---|---|
| **Time** | | | |
| The typical request, ms | 8.3 | 30 | 38 |
| The slowest 1%, from, ms | 17 to 40 | 5,400 | 800 |
| The same in the median second | | 62 | 108 |
| Seconds of 70 with a p99 over 300 ms | 0 | 19 | 7 |
| **Phases:** half, 90% and the last of 8 load machines | | | |
| All clients are logged in, s. The machines begin over 5.3 s | 5.3 | 5.4, 8.9, 8.9 | 5.5, 9.2, 9.2 |
| The last reply, after the load's end, ms | 17 to 40 | 1,080, 1,380, 1,380 | 75, 84, 84 |
| **A row's mean wait,** stalls included | | | |
| Parked in its node, ms | | 26 | 20 |
| A flush, ms | 5.7 | 28 | 25 |
| Active backends in the median second: waiting for the standby, for their node's next message, computing | | 4.9, 2.8, 2.6 | 7.2, 4.2, 2.9 |
| **The primary's cores** | | | |
| Computing; sending, by the tunnel and interrupts; idle | | 50%; 14%; 37% | 53%; 16%; 30% |
| Its disk was busy | | 17% | 18% |
| Its CPU for a row, µs | 12 | 58 | 62 |
| Rows that went by `COPY` | All | 19% | 43% |
| **A node's cores** | | | |
| Computing; sending; idle, waiting for clients and flushes | | 19%; 20%; 58% | 12%; 23%; 60% (those of 3 cores) |
| Its CPU for a row, µs | | 65 | 90 |
| **The slowest 1%** | | | |
| Were due in a twentieth of the time | 5% | 50% | 99% |
| Mostly waited behind their own client's last request | | 90% | 39% |
| Were bad rows; other work | 1%; 1% | 1%; 0% | 1%; 0% |
| Were on one node | 33%; 6% | 60% | 24% |

**Nobody was busy, so it is the coordination.** The last ones were last because of a stall, and of what the nodes made of it. They were not bad rows or other work.

- **A burst of WAL stalls the standby.** A checkpoint's first second had 85 to 90 MB, against 40. One later second had 279, which we take for an automatic vacuum; the log was not on.
- **The nodes then open backends,** from 136 to 300, of which 199 waited for the standby. When it came back they fought over pages, at 100 to 330 µs a row.
- **The backlog drains slowly,** at 84,000 to 102,000 rows/s, with the primary a third idle. A stall of 3 s took 13 more to end.
- **Large flushes lose packets.** With clients that never pause, three nodes reached 114,000 rows/s in flushes of 1,100, with the primary 54% busy. A node then writes a thousand replies at once, and its interface's queue dropped 11 to 14% of its packets.
  Some replies came 7 s late. We suspected a lost wake-up, but those sockets were in their fifth retransmission.
- **`COPY` is mostly off.** On loopback, the same plan sent 87% of the rows that way.

| A fault at that peak | Errors | Latency |
|---|---|---|
| One of 16 nodes is killed | None for the others' 37,502 clients | Their p99 was 682 and 400 ms for two seconds, and about 85 before |
| The primary is killed under 3 nodes, and its standby is promoted 2.2 s later | 1,219 uncertain, of which 380 were stored, and 17 refused | Rows flowed within a second of the promotion. The p99 was normal after 10 s |

So the work to do is, in order: open no backends while commits wait for the log, drain a backlog at the bulk rate, keep `COPY` at a distance, and stop counting a wait for the network as load.

## The second question

Written first. Nodes now open few backends in a stall, keep a table's rows in one statement, bound a backlog's claims, spread a burst of replies and lend backends at once. Each helped on one machine.
Do they end the long tail where the standby's link and the interfaces' queues are real, and do a hundred nodes hold the load? The cluster is the same, and the hundred share its sixteen machines.

The answer, on build `2b3b9c94`, one run each, with clean audits. This primary's host took 9% of its cores, against 1% before.

| | 3 nodes | 16 nodes | 100 nodes |
|---|---|---|---|
| Rows/s | 69,300 | 69,100 | 19,900 |
| p50 and p99, ms | 33, 118 | 96, 6,200 | 27,000, 69,000 |
| Parked; a flush, ms | 3.5; 25 | 141; 67 | 708; 181 |
| The primary's CPU for a row, µs | 56 | 66 | 299 |
| Rows by `COPY` | 69% | 93% | 94% |
| Most backends | 117 | 326 | 374 |
| Packets sent again | None | None | 0.02% |

- **Three nodes had no bad second,** but met no great burst of WAL either. The log shows that the 30 MB/s more in the late seconds are an automatic vacuum's whole pages. So this run does not show that the tail is cured.
- **Sixteen met one,** of 200 MB/s for 3 s, and took 30 s to recover. Their flushes had only 170 to 250 rows meanwhile, and 10 to 30 backends waited for pages.
- **A hundred collapsed before the first row.** Two more runs with the server's log and `pg_stat_statements` showed why. The clients' logins made the nodes log in at the primary 100 to 230 times a second, with one time zone too.
  That slowed the clients' logins to 50 to 85 s, which kept it going. New backends then planned the look-up of definitions 1,386 times in 19 s. The idle standby spent two cores on the nodes' visits.
  The runs that had held a hundred nodes before let the clients come over 22 s, and so never met this.

## The third question

Written first. [Trial logins no longer evict](new-backends.md#logins-that-go-on-beside-the-load), and are rarer among many nodes. Flushes grow in a backlog, and plans outlive a failover. One machine has no CPU for a hundred nodes and this load.
Do a hundred now come through the logins, and what do a killed node and a failover cost? The cluster is the same.

The answer, on build `568233b4`, one run each. No row was lost, doubled or misnumbered. The primary's host took 3% of its cores in the first run, and 11% in the second.

| | 100 nodes | 16 nodes, one killed at 28 s | 3 nodes, a failover at 10 of 25 s |
|---|---|---|---|
| Rows/s | 61,300 | 69,800 | 69,300 |
| p50 and p99, ms | 5,300, 27,000 | 91, 3,000 | 19, 1,500 |
| The same in the median second | 4,600, 22,000 | 95, 456 | 19, 38 |
| Logins: half, 90% and the last machine, s | 6.5, 9.0, 9.0 | 7.2, 11.2, 11.2 | 8.3, 10.5, 10.5 |
| Parked; a flush, ms | 529; 71 | 75; 61 | 53; 11 |
| The primary: computing; sending; idle | 66%; 17%; 13% | 57%; 14%; 20% | |
| Its CPU for a row, µs | 87 | 65 | |
| Errors | None | None for the other nodes' clients | 1,324 uncertain and 14 refused |

- **The storm of logins is gone.** The nodes whose metrics we read opened no backend in the 70 s, and the standby's visitors took 0.24 cores, against 2.
- **A hundred nodes still do not hold the load.** Their flushes stay at 82 rows, though rows wait half a second for them, and about 16 backends wait for pages.
- **Sixteen began behind,** and caught up only after 32 s, so the kill at 28 s cannot be told apart. From then on their median was 50 to 100 ms in most seconds, which is worse than in the first table. The host took ten times as much.
- **A failover is over in 3 s.** The promotion returned 1.4 s after the crash, the backlog went at 113,000 to 119,000 rows/s, and the p99 was normal in the fifth second from the crash. The first table had 10 s, after an outage of 2.2.
- **That run failed the audit of times:** 1,186,514 rows had a time from before they were sent. The audit takes the difference of clocks only at the end, and so from the successor.
  More rows were early than the successor stored, and the old primary's were right in the other two runs. So we take it for the audit's fault, but no run has confirmed that.

## The fourth question

Written first. A backlog among many nodes now goes in [one flush, by a ticket](tickets-for-a-backlog.md). One machine showed that only with half the nodes or three eighths of the clients, since it lacks the CPU and the open files for more.
Do a hundred nodes now hold the full load? And with both servers' clocks known, does a failover pass the audit of times? The cluster is the same, and the release's figures for 3 and 16 nodes are taken on it too.

The answer, on build `c8d3b536`. All six audits were clean, so the failover's early times had been the audit's fault. Hosts took 7 to 11% of the primary's cores.

| | 100 nodes | 16 nodes, one killed at 28 s | 3 nodes | 3 nodes, again |
|---|---|---|---|---|
| Rows/s | 67,500 | 72,000 | 65,600 | 68,700 |
| p50 and p99, ms | 141, 5,400 | 57, 2,300 | 40, 16,900 | 39, 2,300 |
| The same in the median second | 156, 3,300 | 56, 197 | 32, 14,000 | 36, 226 |
| Parked; a flush, ms | 164; 43 | 37; 32 | | |
| The primary: computing; sending; idle | 48%; 27%; 17% | 37%; 23%; 28% | 29%; 17%; 45% | 34%; 20%; 35% |
| Its CPU for a row, µs | 70 | 55 | 44 | 52 |
| The worst node's host took; its packets sent again | | | 25%; 7% | 32%; 0.5% |

The primary's shares are its user time, and its system and interrupt time.

- **A hundred nodes now catch up,** and the typical row takes 141 ms where it took 5,300. Once they have caught up, flushes are small again, 73 rows on average, so the primary has little to spare.
  In the last nine seconds its host took two to three cores. Flushes grew to 280 rows, and the rate still fell to 39,000. The tail stays at seconds: some nodes had a median of 0.7 to 2 s, and a wait for a session's backend had a p99 of 8 s.
- **Three nodes did worse than on any cluster before, by one machine.** All of the slowest 1% were on one node, and the other two had a p99 of 153 to 252 ms. We replaced that machine and ran again. The new one's host took even more.
  We ran no older build on this cluster, so that the host is to blame is inferred from its stolen time. Either way, a node that lacks CPU keeps its clients, and nothing moves them to the others.
- **A failover took 10 s to get over,** not 3. The promotion returned 1.9 s after the crash, and rows flowed in the next second. The backlog then went at 56,000 to 116,000 rows/s, on a successor whose host took 17%. 4,165 rows were uncertain, and 11 refused.
  In the run before the replacement, the promotion took 3.8 s, and the slow node never caught up.
- **A killed node** gave the others' clients no error. Their p99 was 484 and 318 ms for two seconds, against 130 to 250 before.

## What stands in the way

The aim is twice the limit, or 17 ms for the typical request.

| | Measured | In the way |
|---|---|---|
| 3 nodes, once the failover had left no standby | 9 to 12 ms | Within the aim |
| 3 nodes with the standby | 19 to 36 ms | A flush waits about 11 ms for the standby, where a lone commit waits 2, and 7 ms for its own next message. Both cross the primary's tunnel, on cores that are two thirds busy. We did not separate the two causes |
| 16 and 100 nodes | 57 and 141 ms | Each node flushes by itself, so flushes have 70 to 110 rows, and a row costs the primary 55 to 70 µs against 12. That leaves it little for a backlog. Less would take rows that pass between nodes |

## The fifth question

Written first. Three nodes on separate machines have a p99 of 7 to 17 s while the primary is half idle. One machine shows two causes that could give that: a late reply costs two packets, and the room for claims caps a distant node's rate.
Which of them acts on separate machines, counted in packets for each row? And does a change to each bring the p99 within twice the bare network's, also after a stop, a kill and a failover, and through 16 and 100 nodes?
Only separate machines have a real queue in front of each node's packets, and hosts that take its cores. The smallest cluster is that of the last runs: 8 cores each for the primary, its standby and three nodes, and six load machines of 4. Thirteen nodes of 3 cores join only for the last part.

Three clusters were borrowed, for 118 core-hours in all. The second had the slowest hosts, and the third the fastest. SCRAM, no TLS, default settings; every audit that ran was clean.
Seven runs were lost to slips in our scripts: two had no records, two lacked thirteen of their nodes' machines, and three lost their report.

### Before and after

Three nodes and 4,000 clients, for 70 s over a checkpoint. *Before* is 965b0ce8 on the first cluster, and *after* has three runs on the third, so **the columns differ in their hosts too.**
The limit is the two bare hops, a commit with the standby (2 ms, from the first table) and 1 ms for 70 rows.

| | Before | After |
|---|---|---|
| **Time** | | |
| The typical request, ms; its limit | 17.7; 9 | 13.0, 13.6, 12.3; 10, 10, 7 |
| The slowest 1%, from, ms; the two hops' own | 328; 51 | 109, 1,864, 1,474; 28, 56, 12 |
| The same in the median second | About 44 | 31, 26, 22 |
| **Phases:** half, 90% and the last of 6 load machines | | The first run |
| Logged in, s | 1.0, 1.9, 1.9 | 1.5, 2.7, 2.7 |
| The last reply, after the load's end, ms | 32, 42, 42 | 19, 29, 29 |
| **A row:** parked; its flush, ms | 1.7; 10 to 13 | 1.1 to 1.8; 7 to 11 |
| Backends that wait for the standby; compute; wait for their node | 4.8; 2.5; 0.7 | 4.7 to 6.8; 1.8 to 2.1; 0.6 to 0.8 |
| **The primary:** computing; in the kernel and the tunnel; on disk; idle | 37%; 20%; 1%; 40% | 32%; 18%; 1%; 48% |
| Its CPU for a row, µs | 52 | 43, 46, 45 |
| **A node:** computing; in the kernel and the tunnel; stolen | 10%; 21%; 2 to 18% | 11%; 23%; 4 to 29% |
| Packets that it sends for a row | 1.09 | 1.10 |
| **The slowest 1%** were due in a twentieth of the time | All | 99%, all, all |
| Why | The standby stalled for 0.5 s | It stalled for 0.4 s; a burst of 290 MB/s of log filled its link for 3 s; the primary's disk stalled for 2.5 s |

**No host took enough to give the slow state by itself.** So a program took all of a node's cores together, for 40% of the time in slices of 10 ms. That gave the earlier figures at once: rows parked for 317 ms, flushes of 168, and 8% of the packets sent again.
That node sent **2.12 packets for a row, and the others 1.13.** So it is the late reply's second packet, and [a-full-link](a-full-link.md) has what was built for that. The room for claims only passed the delay on.

### The targets

[scaling.md](../docs/scaling.md#on-separate-machines) has the runs. They are of three builds, which differ in when the window closes and in small fixes; the last has two of the hundred nodes' runs.
0.4.0 ran in turn with an earlier design, whose p99 was 239 and 516 ms against its 79 and 83.

| Target | State | Designs | What stands in the way |
|---|---|---|---|
| 3 nodes hold the rate, with a p99 within twice the network's | The rate is held. The p99 is **missed** in all six runs, and by 0.4.0 in both. The median second is within it in five | An eager window; one on sure signs | Commits stall, which the bare hops never do. One stall of 0.4 s and its backlog are 1% of 70 s |
| 16 nodes, the same | **Missed,** in the one full run | The same | The same: commits stalled for 1.6 s. A load machine also lost 56% of its cores |
| 100 nodes, under 1 s | **Met** in three runs | [Tickets in turn](a-hundred-in-turn.md); [a cheaper cold start](cold-start.md) | A row costs the primary 70 µs, and it is 22% idle. Without these two, on the slower cluster and with a steeper ramp, the p99 was 9 s. **0.4.0 was not run,** so their share of the gain is not known |
| Normal within 2 s of a stop | **Missed** in one run of three, by 0.5 s. Before: 2.5 s | The same as the first | A node's tunnel, and its clients' round trips |
| Of a kill | Met in the one run that could show it | | |
| Of a failover | **Missed** | The same; *one round trip* ([patch](one-trip-at-any-distance.patch)); *smaller batches*; *larger ones* | The rate of draining; see below |
| 6 times direct on one machine | [**Missed**](six-times-direct.md) | | The server's CPU |

**Draining.** An outage of 2.3 s needs 150,000 rows/s for 2 s. Saturated, three nodes with 4,000 clients stored 104,000, where a bare echo carried 219,000. The primary was 66% busy at 43 µs a row, so even on all its cores it would reach about 155,000.
A client's cycle was 38 ms: 28 in a flush of 200 rows, of which 8 were for the standby, 8 on a core, 6 between its two trips and 3 for pages.
On the second cluster, in one run of 6 s each, the usual flushes stored 80,000, one round trip 80,000 at 55 µs in place of 49, batches for a third of the fixed cost 94,000, and for three times it 57,000.
Hosts took up to 59% of a machine in those runs, so **they rank nothing,** and none came near.

A probe of ours made a temporary table, which drops every backend's plans. It spoilt the profile of the hundred nodes from which we chose what to cut; see [cold-start](cold-start.md).
