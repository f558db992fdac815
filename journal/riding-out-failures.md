# Riding out failures

**Problem.** With three Patroni members in strict synchronous mode, each failover disconnected nearly every writer, since a node relied on a standby only if it listed two hosts.
[evidence-for-staying](evidence-for-staying.md) has the cure. This entry has the runs, and what they found. Every audit was clean.

## Real Patroni

`make test-patroni` gives each member a network namespace, so that a partition drops packets in silence for etcd, the standbys and the nodes alike. It takes its config file from the manual.
In strict mode a promoted member commits nothing until the other follows it, so the test times a direct commit, and the first row through a node from then on.

Three nodes, PostgreSQL 15, everything on four cores of a busy machine. A cell has 1,000 clients at 5,000 rows/s, and then two runs of 4,000 at 15,000.

| Fault | A direct commit, s | The first row, ms later | 08007 | p99 before, ms | In the second second after, ms |
|---|---|---|---|---|---|
| Switchover in a pause | 4.1; 6.1, 6.2 | 32; 10, 47 | 0; 0, 0 | 12; 47, 48 | 40; 217, 439 |
| Switchover | 3.7; 3.9, 3.8 | 0; 21, 0 | 19; 166, 45 | 21; 140, 42 | 26; 387, 270 |
| Crash | 23.3; 24.4, 23.8 | 5; 0, 0 | 123; 246, 65 | 18; 113, 43 | 57; 263, 231 |
| Frozen leader | 26.0; 27.8, 27.5 | 1; 0, 0 | 123; 1,007, 364 | 15; 405, 50 | 40; 512, 182 |
| Partition | 25.8; 26.9, 35.7 | 0; 0, 8 | 75; 288, 225 | 24; 38, 79 | 45; 174, 166 |
| Patroni restarts a crashed server | 5.2 | 205 | 91 | 49 | 82 |

No client was disconnected with nothing under way, and no held statement failed. **The aim of a normal p99 within 2 s is missed.** The load makes up for all that fell due in the outage,
so each client sends back to back until then, and the p99 is that of a saturated cluster. A load that drops its backlog [does meet it](#where-the-time-goes).

A last round on a busy machine found two needless disconnections. A switchover with no pause ended 211 clients, most likely because the shutdown cut commits' waits short, which I had just made count against the standby. Only a cancel does now.
And in the campaign a crash ended all clients of an upgraded node's older process, which reads no standby. The newest process now tells it what the standby has shown.

With [bookmarks](evidence-for-staying.md#asking-the-successor), on PostgreSQL 18, all six faults passed again in one run. The first row came 0 to 103 ms after a direct commit.
Its judge then excused more than the manual does: any refusal within a transaction, and 57P01 for a client whose last answer came from the *new* leader. It now excuses neither, nor a failure before the fault. All six passed under that, with no failure but 08007, and the p99 of requests as sent was 7 to 57 ms in the second second.

## Where the time goes

`carpoolbench run --standby --clients 9000 --rate 70000 --event failover --every 500ms`, with three nodes on 32 quiet cores. The standby was promoted 1.6 s after the crash. One run, with a clean audit.

| Half second | Rows/s | p99, ms | The server's CPU for a row, µs |
|---|---|---|---|
| Calm | 70,000 | 16 | |
| Of the promotion | 12,000 | 1,642 | 320 |
| Second | 73,000 | 1,360 | 88 |
| Third | 150,000 | 1,049 | 44 |
| Fourth | 182,000 | 712 | 36 |
| Fifth | 136,000 | 339 | 34 |
| Sixth | 70,000 | 9.5 | |

**The limit.** 115,000 rows fall due in the outage, and the server takes 110,000 a second more than the load. So no proxy could be normal in under 1.05 s. We take 2.4 s.
The first second is lost to a cold server. It spends about 4 s of CPU more than a warm one would, which is 50 ms for each of 88 new backends. I take that for page faults and empty caches, and did not profile it.
Of its processes, 5 to 8 were computing, and 3 to 6 waited for a buffer or the lock manager. The slowest rows were those that fell due first.

| Design | Outcome |
|---|---|
| [Keep the plans](replanning.md#plans-that-outlive-the-server) | Kept. With 200 tables and no backlog, a trial that kept all plans was normal after 1 to 1.3 s, against 2.2 s. That was two runs each on a busy machine. It does nothing for one table |
| Warm backends on the standby ahead of time | Not built. A node would hold its whole share on every standby, for each role, and a standby cannot run the insert that warms it |

The backlog decides it. With `--shed 500ms`, clients drop what is over half a second late, as a producer with a deadline does. Then the p99 was 115, 32 and 11 ms in the first three half seconds, against 12 when calm.
With 16,000 clients it was 102, 57 and 10. On separate machines at full size the backlog went at only 80,000 to 105,000 rows/s, and **the p99 took 10 s.**

### Three runs, and a profile

The same load with `--duration 8s --every 250ms`, on a later build. The promotion came 1.5 to 1.6 s after the crash, and every audit was clean.

| Backends a node | The backlog's best rate, rows/s | The p99 was normal after the promotion, s |
|---|---|---|
| **As it chooses, 25 to 29** | 189,000; 192,000; 190,000 | 1.5; 1.65; 1.7 |
| 14 | 161,000; 162,000; 161,000 | 1.7; 1.9; 1.9 |
| 8 | 107,000; 105,000; 109,000 | Not within 3 s |

So the aim of 2 s is met here, against a limit of 0.9. I did not find which change gained the rest of the 2.4 s; that was a single run, read by half seconds.
In a profile on a busy machine, page faults took 29% of the server's time in its first half second and 14% in the next, and then a tenth. Each new process must map the shared buffers that it touches.
I had guessed that fewer backends would pay less for that. They do, 25 µs a row against 35, but leave two thirds of the server's cores idle.

## A node dies at peak

`carpoolbench faults node-loss --tls --scram --clients 9000 --rate 70000`, on 32 quiet cores: 8 for the server, 12 for three nodes, 12 for the load.

| Run | The others' errors | Its 3,000 clients are back, ms | p99 before, ms | Of all clients, in each half second after |
|---|---|---|---|---|
| 1 | 0 | 910 | 78 | 615, 281, 79, 67, and 56 to 84 from then on |
| 2 | 0 | 751 | 96 | 470, 114, 14, 9 |
| 3 | 0 | 790 | 11 | 481, 147, 10, 9 |

So its own clients are served within 2 s, and the p99 is as before within one. These figures include the displaced clients, who are a third of all, so **they do not show whether the others kept a p99 of 100 ms.**
The command now reports the others alone. In a later run they had no error, and a p99 of 67, 47, 21, 26 and 15 ms, against 17 before. The displaced were back in 788 ms.
With one of 16 nodes killed on separate machines, **the others' p99 was 682 and 400 ms for 2 s.**

The p99 of 60 to 96 ms in calm seconds has not come back since this command prepares the server's log files, as `run` always did. So the server was most likely filling new ones with zeros.

### The others' tail

Nine further runs, with no error for the others and clean audits. The displaced clients' logins are what the others wait behind: in a profile on a busy machine, handshakes took the two nodes 0.5 s of CPU.
The load's own handshakes and passwords took 3.6 s on the cores that also time the others, so a part of the tail may be the benchmark's.

| Logins at a time, for each core | The others' worst p99 of a half second, ms | The displaced are back, s | 10,000 clients that each pause for 10 ms log in, s |
|---|---|---|---|
| **16** | 45, 50, 59, 62, 97, 149, 154, 170, 262 | 0.76 to 1.19 | 3.3, 3.4, 3.4 |
| 8, and half as many take their costly step at once ([patch](gentler-logins.patch)) | 35, 36, 61 | 0.82 to 0.87 | 5.2, 5.2, 5.3 |
| That, with a slow client keeping its place twice as long | 37, 54, 65 | 0.79 to 0.94 | |

**The aim of 100 ms is missed in four runs of nine.** The patch meets it, but a large storm then takes over half as long again, and so would the return of a full-sized node's clients. A tail of a second or so is the smaller harm, so it was not kept.

## A slow machine

`carpoolbench run --standby --clients 4000 --rate 60000 --event stall-primary --every 1s`, and the like, stop one machine for 2 s. The same quiet cores, three runs each. No statement failed.

| Stopped | Rows/s meanwhile | p99 of what fell due in the second second after, ms | In the third | Before |
|---|---|---|---|---|
| One of three nodes | 40,000, all that the others were offered | 6 to 9 | 6 to 9 | 6 to 8 |
| The primary | 0 | 120 to 254 | 7 to 9 | 7 to 8 |
| Its synchronous standby | 0 | 7 to 32 | 8 | 7 to 9 |

The backlog went at up to 177,000 rows/s, and the nodes' memory rose by under 40 MB.

With three cores for the server, 2,000 clients in a closed loop got 113,000, 101,000 and 104,000 rows/s. Then 12,000 were offered 500,000, and got 105,000, 103,000 and 102,000, which is within a tenth.
On a busy machine, one node with 6,000 such clients had 234 MB after 4 s and 292 MB after 36 and 40 s. That is too short to show a bound; the [soak](soak.md) is for that.

On the later build, in three runs each, the p99 was normal 1.5 s after the primary or its standby went on, and 1 s after a node did. 12,000 clients that were offered 250,000 rows/s got 111,000, 126,000 and 122,000, against 108,000, 111,000 and 105,000 for 2,000.

**Memory is bounded,** since a client has one request in a node and its backlog stays with it. For two minutes on four busy cores, 12,000 clients were offered seven times what they could take.
Three nodes had 450 MB after 5 s and 600 after 50, and then between 504 and 605, as collections came. That is one run.

## Budgets of three after a restart

An upgraded node had once refused a statement after 30 s, across two restarts in a pause, and nodes had budgets of 3 then. With three nodes, one of them upgraded, I stopped two while the server restarted.
The first node back finds no peer, and claims the whole server. In a pause each check logs in anew, so an idle backend went on showing that claim after the node had lowered it, and a census takes a node's highest figure.

| After `RESUME`, four restarts | Some process had a budget of 3 |
|---|---|
| Before | For 2.8 s or more in three of them, until the idle backend was closed |
| A node closes its idle backends that claim more than it does | In one, at 0.7 s, and no longer at 1.4 s |

That is just when the held statements arrive. It explains the budgets, but not the wait.

That only shortened it. With three idle nodes and 100 connections, some node had a budget under 15 for 2.1 to 2.3 s after each of twelve restarts, since the others' claims follow only at their next census.
Now a node claims no more than it did at the last server, until as many nodes are back or 5 s have passed. Then all had 29 throughout, in all twelve.

## A refusal after 30 s

I reproduced that on saturated cores, with the release too, by an upgrade and two restarts in pauses. A held statement's 30 s run on from one pause into the next. Each restart began about 200 studies again, at 35 a second,
so a statement near the end of that queue was still waiting when the next pause came. The refusal was true: nothing had run. [Plans now outlive a restart](replanning.md#plans-that-outlive-the-server).
With that, the same two seeds had 20 and 64 refusals with 53000, where they had 109 and 274. The machine's load differed. So restarts every few seconds on saturated cores can still starve a statement.

I later traced the slow statements. One that was refused had been overtaken by 872 others of its node, which was open for 11 of its 30 s, in four spells. So it had not simply been paused.
A statement with a new form needs up to five turns: a study for each form in it, and then a flush. It joins the back of a line for each, and after every restart that line is some 25 flushes long and has only new backends, and the budget was 3.
One turn then took up to 10 s, pauses included. With the budgets mended, two runs with 36 restarts had 0 and 2 refusals in 156,000 attempts, where the node had been open for under 10 s. The machine's load differed again.
To keep a statement's place from turn to turn, both the studies' lines and the pool would have to order by its arrival. I left that: the refusal is true, and takes five restarts in half a minute.

One of those runs ended 80 clients with 57P01. A second shutdown came 31 ms after a node had taken the restarted server. Most likely no check had sealed that run yet, so nothing showed that its end was clean.
That then failed a test in CI, once plans outlived a restart and clients were answered sooner. A node now seals a restarted server before it uses it. Two tests of restarts in a row failed 4 of 40 runs before, and none after.

## Two restarts in a row

That was not all. I restarted a server cleanly two or three times, 0 to 200 ms after it took logins, under three nodes with an idle client each.

| Build | Rounds that ended a client |
|---|---|
| Before | 7 of 30 |
| A node does not take a run whose sealing the next shutdown has cut short, and waits for another node's | 8 of 40 |
| And a third count keeps one more seal | 0 of 40 |

So my guess, the cut, was at most the rarer cause. A node that had missed the short run came to the third with the first one's seal, which a quicker node had just overwritten. A seal now has half as many values again, so that a stranger's chance of matching one is the same.
A node that misses two runs which others have sealed still ends its clients, as a direct connection's restart does.
`TestPrimaryRestart`, which had once failed by chance, then passed 40 of 40 runs on busy cores. That does not show why it failed.

## An independent campaign with default settings

A campaign that shares no code with the project had only run with `upstream-fenced` and commit timestamps. Without them I ran six seeds on PostgreSQL 15 and 18, about 290,000 attempts, with an operator who answers a node's request for `USE` after 2 s.
No row was lost or doubled. `USE` was needed when an old primary came back, and when a node restarted beside a dead host. The other reports were refusals that the manual describes, and known issues.

Two earlier reports said that a client got 08006 though nothing of its own was open on the lost backend. When such reports came again, the relays' log showed the checker's error. It keeps one link for each row, and a flush that was rolled back had replaced the open one.
