# Running on many machines

**Problem.** One machine hides the network, and cannot hold 1,000 load machines. A run needed one start time, one set of
latencies and one audit over all of them.

## Collecting the records

The options were files copied by the user, a collector process, or the database itself. Files need a copying step that differs
everywhere, and a collector is one more port to open. Every load machine can reach the database already, so each stores its record
there once the load has ended, and the report reads them. Machines take turns 4 ms apart, to spare `max_connections`. Latency is
computed from the merged records, so no percentiles are averaged.

The first version failed the whole report when one record was missing. Then 6 of 48 machines asked for did not start, and it
was plain that among 1,000 one would always be lost. The audit now names such clients as unrecorded, fails, and still gives the
figures.

Times are compared only within one process's record. Clocks that agree to tens of milliseconds are good enough for a start time,
but would give false reports of broken order.

## What the first rehearsal found

It was meant to test the procedure, on 47 machines. Its first round was lost: some clients never saw their first reply, and the
late reports overran the timetable. The suspect was the proxy, but the fault was in the generator ([benchmark.md](benchmark.md)).
The second round showed three things that loopback had not:

| Finding | Figure then | Since |
|---|---|---|
| With a 2 ms round trip, three nodes kept about one flush each in flight, and rows queued while the database idled | p99 66 ms at 70,000 rows/s, database 26% busy | A second flush when clients have slack ([flush-policy.md](flush-policy.md)) |
| Fifteen nodes made batches of 31 | 1.47 times the database CPU of three | Rows wait longer; 1.2 to 1.4 times, on one machine |
| A new table flatters the tail | p99 34 ms, against 203 with 100 million rows | Nothing: the disk is the limit |

The same machines then ran all named scenarios once, each on 4 shared cores. Two had collapsed. With 100 roles on 24 backends the
proxy stored 1 to 37 rows/s, and with 1,000 tables and 20 roles 8 rows in all. Nearly every backend was under a second old and had
last read the catalog. [backend-budget.md](backend-budget.md) has the repair, and [long-tail.md](long-tail.md) the rest.

## The run on 1,000 machines

Machines were scarce. Eight requests, for anything from 6 to 1,000, were refused over several hours, and asking for fewer did not help.
When they came there was room for one run, so it had to need no thinking.

- **One timetable.** Each machine got one command, with a common time, and went through the measurements by the clock. The gaps came from
  rehearsals on loopback and on 16 machines: 4 s for records, and 1 s of audit for each million rows.
- **Records.** We had 1,000 load processes deliver at once on one machine first. In the run, all 983 records arrived each time, and
  each audit ended within 13 s of its load.
- **Idle links.** This network delays the first packet to a peer that has been silent for half a minute. Each load machine opened a
  connection to each node's HTTP port every 10 s, so that a client's move to another node would not measure that.
- **The generator's own pauses** were removed shortly before: at a fixed rate all clients' records had outgrown their slices together.

All twelve audits were clean, over 18.8 million acknowledged rows. [figures-0.1.0.md](figures-0.1.0.md#1000-machines) has the figures. With four clients
on a load machine the audit's check of order between connections is weak, since it compares times only within one process.

**The wrong guess.** The rehearsal had three nodes carry 151,000 rows/s, so we expected three to do for 70,000, and sixteen to be the hard
case. It was the other way round:

| Nodes, clients | Peers of a node | Rows/s a node, saturated | TCP segments a second a node | Its machine's CPU, of 8 cores |
|---|---|---|---|---|
| 3, 4,000 | 12 | 50,000 | 177,000 to 181,000 | 34 to 36% |
| 3, 4,000 | 983 | 13,500 | 135,000 | 28% |
| 6, 4,000 | 983 | 13,000 | 133,000 | 29% |
| 16, 40,000 | 983 | 13,400 | 131,000 | 24% |

The rate of a node was the same in three different set-ups, with idle cores and an idle database, whose backends mostly waited for their clients.
The segments count the tunnels' own too. With few peers a row cost 3.6 of them, and with many 10, so we take it that the tunnels bundle packets for
one peer, and cannot when each has its own. We did not profile them. Offered 70,000 a second, three nodes stored 41,700 and six 67,500, with
a p99 of seconds, and no error.

The big run's build also differed from the rehearsal's in how it calls the kernel to read and write, which made that a suspect. We went back to 16
machines with the newer build, and it gave 149,000.

So the run shows that the promises hold across 1,000 machines, and that sixteen nodes fit in 200 connections. It does not show where the primary ends,
whose machine was at most 70% busy, nor what sixteen nodes cost it against three.

**The tail.** At 70,000 a second the p99 was 30 ms over a minute, and 24 in another run of 14 s. With sixteen nodes it is already 15 to 19 ms on loopback,
because rows wait for company to spare the database, and here two round trips of 3 ms or more come on top. A shorter wait would trade the
database's CPU for that; we had no second run to try it in. With 12 busy load machines the p99 was worse, 47 and 61 ms, at a lower median. That tail
was the load machines' own: with one core each they could not send on time, which the report's `late` figure now shows. Six load machines of four
cores were late by 1.2 ms, and gave a p99 of 22 to 23 ms with three nodes and 22 to 28 with sixteen.

## Independent nodes on 39 and 1,000 machines

The new flush was measured while its rule for batches was still changing, so each line names its build. In the manual's summary the build is 9e53623, but d97a682 on 1,000 machines and 12b6e93 for the loss of power. [scaling.md](../docs/scaling.md#on-separate-machines)
has the set-up. All runs had 1% bad rows, and every audit was clean. The new builds also passed the check of rows' times, which 0.1.0 fails.
Lines are in the order in which they ran, at 70,000 rows/s unless a rate is given. Latencies are p50/p99 in ms, and "hops" is the sum of the two hops' own.

| Standby | Nodes | Build | Latency | Hops | Batch | Database µs | Aborted, % |
|---|---|---|---|---|---|---|---|
| Yes, with BBR | 3 | d4504b5 | 721/1,822; 107/1,223 | 11/46; 8/32 | 205; 199 | 43; 42 | 2.1; 1.0 |
| Yes, with BBR | 3 | 0.1.0 | 36,200 rows/s | 12/41 | 66 | 63 | 11.5 |
| Yes | 3 | c2dfae0 | 38/222; 38/195; 31/182; 30/66 | 7-8/18-24 | 163-174 | 30-40 | 3.9, then 0.3-0.5 |
| Yes, in turn with the last three | 3 | 0.1.0 | 38/180; 36/379; 54/488 | 7/16-28 | 41-52 | 31-48 | 2.6-4.3 |
| No | 3 | 73a6bc6 | 12.5/23 | 6/12 | 85 | 31 | 0.0 |
| No | 3 | 0.1.0 | 24/56 | 7/16 | 28 | 58 | 1.2 |
| No | 3 | 1addd9b | 13/24 | 6/14 | 91 | 42 | 0.1 |
| No | 100 | 1addd9b | 61,400 rows/s | 5/12 | 27 | 84 | 2.4 |
| No | 2 | 1addd9b | 19/38 | 11/57 | 109 | 39 | 0.0 |
| No, saturated | 16; 3; 6 | 1addd9b | 102,000; 96,400; 101,000 rows/s | | 122; 237; 213 | 48; 44; 44 | 0.1-0.3 |
| No, saturated counters | 3 | 1addd9b | 114,000 rows/s, 31/92 | | 150 | 31 | 4.4 |
| The same, direct, with 64 and 200 connections | | | 12,300; 5,650 rows/s | | | 299; 950 | |
| No | 3; 16 | 4461485 | 19/300; 904/2,238 | 8/29; 5/21 | 82; 115 | 47; 56 | 2.0; 1.4 |
| No | 100 | 4461485 | 62,700 rows/s | 4/16 | 27 | 78 | 2.2 |
| No, saturated | 3; 16 | 4461485 | 97,800; 90,700 rows/s | | 215; 125 | 39; 49 | 1.3; 0.5 |
| No, saturated | 3 | 0.1.0 | 79,000 rows/s | | 65 | 50 | 4.5 |
| Yes | 3 | 12b6e93 | 35/1,814; 45/520; 24/200 | 7/15-20 | 79-104 | 46-49 | 2.1-3.6 |
| Yes | 3 | 1addd9b | 43/344; 419/1,538 | 8/18; 8/29 | 180; 209 | 43; 44 | 0.2; 1.3 |
| Yes, in turn with those | 3 | 2a07530 | 231/1,396; 100/566 | 8/18; 9/31 | 125; 115 | 48; 49 | 5.9; 5.2 |
| No | 100 | 61d1407 | 57,600 rows/s | 4/23 | 32 | 88 | 4.4 |
| No | 16; 3 | 61d1407 | 47/1,520; 17/197 | 4/20; 7/18 | 114; 84 | 50; 46 | 0.5 |

**The standby is a third hop, and here the slowest.** WAL comes to about 40 MB/s, and its tunnel delivered 40 to 55. With the machines' default
congestion control, BBR, neither build kept up, so all later runs use CUBIC. The standby's flush lag then had a median of 4 to 14 ms and reached 160.
The aim of 5 ms above the two hops at the median, and 15 at p99, was missed by far: the best median was 17 ms above, and the best p99 48. With no standby the
best was 6.5 and 11.3, against 16.9 and 39.7 for 0.1.0.

**What the network showed that one machine had not.**

| Finding | Evidence | Change |
|---|---|---|
| A slow commit doubled the batches, since rows that only waited for it counted as work | 170 rows with a standby, 85 without | 4461485 |
| A slow commit made the server seem near, so flushes took COPY's second round trip and grew slower still | 55% of rows by COPY in the worse runs, 15% in the better | 4461485 |
| A node with one flush backend never had a spare one on which to read the server's load. It took itself for the only node, and the server for near | 88 to 96% of rows by COPY at 100 nodes, and about 50 backends waiting for page locks | 979acdf |
| With smaller batches and a slow commit, rows that raced for a key outwaited the fixed lock wait | 5 to 6% of flushes aborted, against 0.2 to 1.3 | e5e682b |

The last two changes were not measured again with 100 nodes or a standby on separate machines.

**Not explained.** With three nodes and no standby the p99 was 23 and 24 ms before 4461485, and 300 and 197 after it, with four times the waits for page
locks. The primary's host also varied: one build cost it from 30 to 40 µs a row. We did not run the two in turn without a standby, so this may be
a cost of smaller batches. [Later runs in turn](#the-final-rule-on-separate-machines) did not bear that out. Sixteen nodes that started cold under the full load took 10 s or more to clear their backlog.

**Failures.** `fleet report --victim` reports the clients that began on other nodes by themselves, since the failed node's clients fill the top percentiles.
A pause or a partition leaves those clients waiting where they are, so the others see almost nothing. A kill sends them to the others: the two
survivors of three needed 6 s to work off the backlog, at 35,000 rows/s each. These runs had no standby, whose noise would have hidden the effect.

**On 1,000 machines,** with d97a682, 16 nodes, no standby and at most 257 database connections:

| Load | Rows/s | Latency | Hops | Notes |
|---|---|---|---|---|
| 40,000 clients, 16 s | 49,500 | 3,068/14,615 | 5/162 | One node gave no metrics |
| 4,000 clients, 14 s, one node killed after 6 | 69,400 | 15/50 | 5/15 | 249 uncertain attempts, all on that node. A checkpoint began 0.8 s after the kill. Before, the p99 was mostly 22 to 38 ms |
| 40,000 clients, 28 s | 68,700 | 18/546 | 5/17 | A checkpoint began after 6 s. By intervals of 4 s the p99 was 34, 921, 503, 131, 34, 42 and 455 ms |

A run of 62 s with 4,000 clients was to come first, and was lost: sending the machines their files took over two minutes, and its start time had passed.
The first line began about 7 s after the command arrived, with less time to connect than planned. We suspect that, and the network, whose own p99 was
ten times the usual, but did not establish the cause. Checkpoints were then brought on with `checkpoint_timeout=30s`. Next time, send the files first and
the start time in a command of its own. The tail with 40,000 clients is far worse than the 31 ms of the first run on 1,000 machines, which had no checkpoint and a
primary that spent half as much on a row.

## The final rule on separate machines

Build 9e53623, with the same layout: an 8-core primary, 8-core nodes, 20 load machines of 4 cores, and CUBIC. Each run had newly started nodes, a checkpoint
just before it and none during it, 5 s of warm-up, and 20 s measured (14 saturated, 10 for counters). Seeds were 2401 to 2421. All 33 audits were clean, over 50.6 million
acknowledged statements. Lines are in the order in which they ran, at 70,000 rows/s unless saturated. Latencies are p50/p99 in ms. A saturated run cannot time its hops.

| Load | Nodes | Rows/s | Latency | Clients' hop | Database's hop | Batch | Database µs | Aborted, % |
|---|---|---|---|---|---|---|---|---|
| No standby | 3 | 69,300 | 13.6/35.8 | 3.4/14.0 | 3.4/10.5 | 57 | 47 | 0.0 |
| The same, build 1addd9b | 3 | 69,300 | 23.6/63.6 | 4.2/11.6 | 4.0/11.6 | 124 | 53 | 0.1 |
| No standby | 3 | 69,300 | 14.1/38.7 | 3.6/28.5 | 3.6/14.0 | 65 | 51 | 0.0 |
| The same, build 1addd9b | 3 | 69,300 | 19.2/110 | 3.7/9.5 | 3.7/9.2 | 115 | 46 | 0.1 |
| No standby | 3 | 69,300 | 14.7/72.1 | 3.7/9.8 | 3.4/9.4 | 63 | 48 | 0.0 |
| One killed; all clients | 4 | 69,300 | 13.9/254 | 2.9/17.3 | 3.1/18.3 | | 43 | |
| One paused; all clients | 4 | 63,500 | 20.8/7995 | 2.7/16.2 | 2.7/16.4 | | 60 | |
| One cut off; all clients | 4 | 60,600 | 21.9/13083 | 3.0/31.2 | 3.2/30.9 | | 60 | |
| Standby | 3 | 70,200 | 37.6/2198 | 3.1/11.1 | 3.1/10.4 | 111 | 57 | 0.0 |
| Standby | 3 | 69,400 | 27.6/233 | 2.8/7.2 | 2.8/8.0 | 91 | 57 | 0.2 |
| Standby, debug log | 3 | 61,400 | 1347/5366 | 2.7/6.5 | 3.1/7.5 | 157 | 60 | 0.0 |
| Standby, build 1addd9b | 3 | 69,300 | 28.7/144 | 3.0/6.6 | 3.2/6.6 | 152 | 45 | 0.2 |
| Standby | 4 | 69,300 | 17.2/39.0 | 2.6/7.1 | 2.6/6.6 | 61 | 48 | 0.1 |
| Standby | 3 | 69,200 | 26.5/208 | 2.7/9.3 | 2.6/6.1 | 85 | 55 | 0.4 |
| Standby | 4 | 69,300 | 20.3/117 | 2.4/8.6 | 2.4/8.3 | 69 | 52 | 0.1 |
| No standby | 16 | 68,800 | 32.8/1677 | 2.3/43.7 | 2.7/37.7 | 85 | 62 | 0.2 |
| No standby | 3 | 65,200 | 18.2/6902 | 3.6/32.4 | 3.8/26.3 | 73 | 52 | 0.0 |
| No standby | 16 | 70,000 | 22.3/374 | 2.4/18.0 | 2.3/16.9 | 68 | 57 | 0.0 |
| Saturated | 3 | 107,000 | 35.3/70.8 | | | 180 | 43 | 0.1 |
| Saturated | 16 | 101,000 | 36.4/89.8 | | | 204 | 47 | 0.1 |
| Saturated | 6 | 91,400 | 39.5/107 | | | 196 | 50 | 0.1 |
| Saturated | 3 | 114,000 | 33.1/69.4 | | | 199 | 41 | 0.0 |
| Saturated | 16 | 106,000 | 34.6/87.4 | | | 211 | 44 | 0.2 |
| No standby | 100 | 60,200 | 3652/7758 | 2.1/13.4 | 2.3/17.6 | 35 | 86 | 0.6 |
| No standby, debug log | 100 | 73,900 | 456/3926 | 2.1/7.0 | 2.0/8.1 | 34 | 70 | 0.1 |
| No standby | 3 | 69,300 | 13.4/37.2 | 4.0/12.8 | 4.2/12.6 | 60 | 51 | 0.0 |
| Saturated counters | 3 | 50,500 | 33.1/395 | | | 66 | 70 | 2.1 |
| The same, 64 direct connections | | 9,661 | 4.9/56.8 | | | | 414 | |
| Saturated counters, on new machines from here on | 3 | 66,900 | 47.8/236 | | | 108 | 58 | 3.3 |
| The same, build 1addd9b | 3 | 48,800 | 23.9/609 | | | 50 | 63 | 1.4 |
| Saturated counters, debug log | 3 | 79,700 | 38.9/178 | | | 126 | 50 | 4.1 |
| The same, build 1addd9b | 3 | 56,800 | 23.3/385 | | | 54 | 58 | 1.8 |
| The same, 64 direct connections | | 12,400 | 4.4/24.6 | | | | 293 | |

**The p99 of 197 to 300 ms did not come back with smaller batches.** Run in turn, 1addd9b, which once gave 24 ms, gave 64 and 110, and this build 36, 39 and 72. It sent 95% or more
of its rows as arrays, in flushes of 7 to 13 ms. The hosts are noisy: in the run with a p99 of 6.9 s, one node's machine lost 32% of its CPU time to its host (`st` in `vmstat`).
That node's flushes took 39 ms and it fell behind, while the other two's took 7 and 9. The hops are timed after the load, so they can miss such a spell.

**What limits each miss.**

| Miss | Evidence |
|---|---|
| A standby | A flush takes 18 to 52 ms with three nodes and 13 with four (first run), and 5 to 7 backends wait in `SyncRep`. The standby's flush lag had a median of 4 to 10 ms and reached 115. Each client must be answered in 57 ms to keep its pace. In the two worst runs, one or two nodes had batches of 200 to 260 and took 47 to 61 ms to park and flush, so they stayed behind, though their hosts took at most 2% of their CPU. Why their flushes were slower than the others' is not known. 1addd9b, in its one run, had a lower p99 than all four with three nodes, at 45 µs a row against 55 to 60, so a cost of smaller batches is not ruled out here |
| 16 nodes' p99 | In the first run rows waited 8 to 15 ms for company and 10 to 21 for their flush, which alone passes the aim. Its p99 by 2 s rose from 98 ms to 2.3 s, with one node losing 18% of its CPU. The second began with a backlog, and held 51 to 87 ms after 4 s |
| 100 nodes | Each has three backends, and one for flushes. Batches stay at about 34 rows, with crowding at its cap of 8. About 40 backends wait for `BufferContent`, and a flush takes 43 to 55 ms. 89 to 90% of rows still go by COPY, with its second round trip, against 8 to 12% with 16 nodes. The likely reason is that `isNear` compares the round trip with an eighth of a flush's usual work, which those waits lengthen. We did not test that |
| Counters | About three backends wait for another transaction's row, and rows stay parked for 14 to 25 ms. The database is half idle. In turn with this build, 1addd9b was slower, so its earlier 114,000 rows/s was not reproduced. Direct was measured only at 64 connections |

**Failures.** One of four nodes failed about 6 s into the measured time, with no standby. The pause and the cut lasted 8 s. The other nodes' 3,000 clients had no error. The kill left
1,000 attempts uncertain and the cut 129, all of the failed node's clients. The others' p99 in ms, by half seconds:

| Failure | Before | During; for a kill, the next 8 s | After |
|---|---|---|---|
| Kill | 38 71 31 28 30 47 31 40 59 55 50 40 | 51 38 30 35 44 43 35 32 29 28 29 42 48 162 33 43 | 312 436 399 306 216 83 90 75 68 76 45 49 |
| Pause | 96 37 51 39 27 29 154 143 66 52 56 59 | 36 29 25 22 26 31 22 28 30 34 28 29 24 27 26 29 | 30 28 39 44 43 45 43 51 51 82 80 76 |
| Cut | 40 93 84 51 65 54 110 43 38 67 50 | 83 38 36 44 40 44 85 246 85 46 67 65 62 69 48 24 163 | 113 82 81 97 132 119 97 111 189 155 83 77 |

None raised the p99 in its first second. The kill's peak came 8 s later, while one survivor was losing 23 to 32% of its CPU to its host; it had lost as much before
the kill, with fewer clients. Each failure was run once, so the later peaks are not told apart from noise.

## Aims that were last measured before 0.4.0

The manual had these rows until then. Each is of one machine, and of the build that its link describes.

| Aim | Machines | Measured | Verdict |
|---|---|---|---|
| A restart with 900 forms in use: other inserts wait 100 ms more than direct ones at most | One | 65 to 82 ms, against 34 to 48. Under load, the backlog lasts 1 to 1.5 s | Met only on a quiet server |
| The same for a migration | One | 19 ms; seconds under load, if every table changes | Met only on a quiet server |
| [An upgrade](upgrades.md) with no balancer: no error | One | None in 24 upgrades | Met |
| [A silent primary](silent-primary.md): inserts flow 2 s after the promotion | One | 1.1 to 1.5 s | Met |
| [All log in at once](login-storm.md): within twice the cost of their cryptography | One | 10,000 in 4.5 s on four cores with RSA, 1.3 times; in 2.1 s with ECDSA, 3 times. The others keep a p99 of 13 to 31 ms | Met for RSA |
| [Overload](overload.md): the rate stays, and memory returns | One | 103,000 rows/s against 104,000; from 412 to 115 MB | Met |
| The same: a quiet table keeps its p99 | One | From 3-10 to 20-40 ms | Missed |
