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
so each client sends back to back until then, and the p99 is that of a saturated cluster. Whether a load that drops its backlog would meet it was not tried.

A last round on a busy machine found two needless disconnections. A switchover with no pause ended 211 clients, most likely because the shutdown cut commits' waits short, which I had just made count against the standby. Only a cancel does now.
And in the campaign a crash ended all clients of an upgraded node's older process, which reads no standby. The newest process now tells it what the standby has shown.

## A node dies at peak

`carpoolbench faults node-loss --tls --scram --clients 9000 --rate 70000`, on 32 quiet cores: 8 for the server, 12 for three nodes, 12 for the load.

| Run | The others' errors | Its 3,000 clients are back, ms | p99 before, ms | Of all clients, in each half second after |
|---|---|---|---|---|
| 1 | 0 | 910 | 78 | 615, 281, 79, 67, and 56 to 84 from then on |
| 2 | 0 | 751 | 96 | 470, 114, 14, 9 |
| 3 | 0 | 790 | 11 | 481, 147, 10, 9 |

So its own clients are served within 2 s, and the p99 is as before within one. These figures include the displaced clients, who are a third of all, so **they do not show whether the others kept a p99 of 100 ms.**
The command now reports the others alone. The p99 of 60 to 96 ms in calm seconds of two runs is not explained. With 4,000 clients and no TLS it was 6 to 9.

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

## Budgets of three after a restart

An upgraded node had once refused a statement after 30 s, across two restarts in a pause, and nodes had budgets of 3 then. With three nodes, one of them upgraded, I stopped two while the server restarted.
The first node back finds no peer, and claims the whole server. In a pause each check logs in anew, so an idle backend went on showing that claim after the node had lowered it, and a census takes a node's highest figure.

| After `RESUME`, four restarts | Some process had a budget of 3 |
|---|---|
| Before | For 2.8 s or more in three of them, until the idle backend was closed |
| A node closes its idle backends that claim more than it does | In one, at 0.7 s, and no longer at 1.4 s |

That is just when the held statements arrive. It explains the budgets. I did not reproduce the wait of 30 s, so it may have had a further cause.
