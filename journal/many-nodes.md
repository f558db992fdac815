# What many nodes cost the server

**Problem.** On separate machines a row cost the server 65 µs with sixteen nodes and 200 with a hundred, against 35 with three ([common-bound.md](common-bound.md)). Nobody had looked at what it did in that time.

**Method.** Each second we read every server process's CPU from `/proc`, and sorted it by the backend's kind, with those under a second old apart. `pg_stat_database` counted logins, `pg_stat_statements` statements,
and a temporary log line gave the use and the victim of each dial. The load is the reference one with TLS, SCRAM, 1% bad rows and 2% other work. Each figure is of one run.

## Three backends

Four nodes with three backends each, at 700 rows/s a node, made 60 to 87 logins a second, which took over four fifths of the server's CPU.

**The wrong guess** had been that look-ups and barriers evict the sessions' backend. They do, but only at a cold start or under overload. The steady cause is that the load's clients log in with four time zones, and a statement
runs only on a backend that [has logged in like its client](startup-options.md). Of about 435 dials, 145 replaced one session backend with another, 127 gave a session the flushes' only backend, and 124 gave it back.
With `--one-zone`, fifty nodes of the same build made no login at all, and held 25,000 rows/s on four cores with a p99 of 64 ms.

| Change | By itself |
|---|---|
| Sessions leave the flushes their kept backends | A first form gave way after a wait of 0.25 s, which in a backlog is always: 35 of 117 logins were still for flushes. Now it gives way only if there is no other victim |
| A turn lasts 20 ms for each other node | By arithmetic, all nodes with one session backend together make at most 50 logins a second |
| Look-ups of definitions borrow a flush backend, and keep their plan there | Planning one takes 10 to 26 ms, and was the server's costliest statement. A cold start now plans each of the two once on each node |
| A login's profile borrows an idle session backend with its parameters | Saves a login for each set of parameters, each time that clients come after 5 s without any |
| A trial login goes one past an automatic budget | With the last two, a cold start of four nodes with one zone evicted nothing |
| The test of a login's rights is a union of ten functions, not their join | The join took 6 to 13 ms to plan, for each profile |
| A look-up waits a second for its lender, not 0.1 s | On separate machines flushes took longer than that after a cold start. Look-ups then evicted the node's own backend: 36 of 100 nodes had theirs, with 95 logins a second |

Together, with the [pacing of new backends](busy-backends.md): 49 nodes with four zones on a server of four cores, offered 20,000 rows/s, stored 11,700 at a median of 566 ms before, and all of them at 20 ms after.
Reads and transactions waited 10 s before and 1.2 s after, so the p99 is still 2 s. One machine had hidden all this, because the zones come in a cycle of five clients: with 50 or 100 nodes each node gets one.

### Sharing backends between time zones

It would end the rest, and `--one-zone` shows by how much. We did not build it, since no design was sound.

| Design | Why not |
|---|---|
| Give the zone by `SET` to statements that are proved to reset nothing | A proof counts only after its check. A trigger made just before could reset the zone, and store a wrong time |
| Also hold the replies, and run the statement again if the check fails | Sound for reads. A transaction's second statement cannot run again, and checks fail after each `ANALYZE`. Transactions alone would still need 250 logins a second |
| Make a login cheap | Of its 40 ms, our statements are about 13. The rest is the process, TLS and cold caches |

## The question for separate machines

Written before they were started. On one machine, sixteen nodes have a p99 of three to four times their median once their backends are warm. On separate machines it was
seven to twenty times, even in seconds in which the database was half idle. Is that tail one slow machine's, lost packets', the nodes' collections', or new backends'?
Only those machines show it. The cluster is the one on which it was seen, since the load machines' and the nodes' own lack of cores are among the suspects.

The answer, with 40,000 clients at 70,000 rows/s, where the network's own p99 was 22 ms:

| Nodes | Load | p50/p99, ms | Database µs | Backends: flush, session | Their cores |
|---|---|---|---|---|---|
| 16 | Inserts only | 15/48 | 46 | 77, 65 | 3.1, 0.0 |
| 16 | One zone, `max-backends=8` | 18/101 | 54 | 32, 63 | 2.8, 0.8 |
| 16 | All of it | 30/1,073 | 66 | 70, 220 | 2.9, 1.0; after an `ANALYZE`, 2.4 for sessions |
| 16 | With a standby, one node killed, and two cores stolen | 991/4,510 | 64 | 48, 210 | 2.0, 1.6, and 0.5 for new ones |
| 100 | One zone, 4 s after a ramp of 6 | 1,888/7,483 | 63 | 100, 100 | 2.7, 1.2, and up to 2.7 for new ones |

- **It is the session backends.** About six were busy, and 220 open. A hiccup opened 30 to 40 more within a second, for 1.7 s of CPU. One automatic `ANALYZE` made all of them fail their checks.
- **It is not lost packets** (one segment in 10,000 or fewer was sent again) **or collections** (one in 14 s on the node that we looked at).
- **One slow machine sets the floor.** With inserts alone, half of the nodes had a p99 of 26 to 31 ms. One whose host took 40% of its cores had 70.

## The second question

Again written first. New backends are now paced, and on one machine a killed node costs a p99 of 74 to 192 ms for a second, against 642. Does the pacing keep the session backends few where the hosts
stall the machines several times a second, which one machine does not? And does a hundred nodes' spacing suit a primary that also pays for each packet?

The answer. Three of the nodes' machines now had 8 cores. The build also had cheaper flushes.

| Nodes | Load | p50/p99, ms | Notes |
|---|---|---|---|
| 16 | An `ANALYZE` after 9 of 14 s | 18/246 | 36 to 65 ms in the calm seconds, and 500 in the two after it. 145 session backends, and 16 logins in all |
| 16 | A standby; one node killed | 30/390 | 576 in that second. The standby's host took a quarter of its cores |
| 100 | One zone, after a ramp of 22 s | 38/168 | No login. The p99.9 was 347 |
| 3 | A standby | 21/756 | By node 69, 173 and 1,254. The last had lost a third of its cores, and sent one segment in 85 again |
| 16 | No quotas; an `ANALYZE`, and one node killed | 9/33 | 46 and 74 in those two seconds |
| 16 | The same with quotas, and by chance an automatic `ANALYZE` too | 13/173 | 87, 300 and 349 |
| 100 | One zone, no quotas | 42/99.5 | The p99.9 was 132 |

So the spacing was no problem. We had not suspected the quotas, but rows had a worse tail than reads, on a server with idle cores.

## The common bound made the tail

One reading with seven flushes waiting for a page gave a node a quota of 0.7 flushes, and it then rested after each. On a calm server one node's readings did that four times in 10 s.

| Design | Outcome |
|---|---|
| Delete the quotas | Sixteen saturated nodes on the 32-core machine, in turn, three runs each: 70, 77 and 95 thousand rows a second, against 94, 135 and 143 with them. A hundred nodes recovered from a cold start about as fast |
| Keep quotas, but delete the rests | The model's hundred nodes never recover from a stall: a median of 443 ms |
| Rests of 150 ms at most, not 600 | No gain in the model |
| A quota only once a crowd has lasted a second, for a node that is busy | Eight saturated nodes, in turn: 76 and 90 thousand, against 72 and 87 before. But the model's crowds, of 90 flushes, then lasted up to 2 s |
| **That, and a great crowd counts for longer** | The model is as before: a median of 14 to 18 ms, and a relapse in 16 of 18 runs, with a p99 of 460 |
| **And small batches stay twice as far apart for some seconds after** | The relapse came when the flushes were back at 3,500 a second. Now it comes in 2 of 30 runs. The p99 is 50 and the median 18 to 24 |

## The third question

Written first. Does the new rule keep the tail of the runs without quotas? Chance crowds are far more frequent on those machines than on one, so we run the old rule, the new one and none in turn there.

It was not answered, since this primary's host took up to two of its cores, and the server really was overloaded. Each run of sixteen nodes had an `ANALYZE` and a killed node.

| Rule, in the order of the runs | Rows/s | p50/p99, ms | Cores stolen |
|---|---|---|---|
| New | 69,400 | 113/669 | 1.9 |
| Old | 68,900 | 47/259 | 1.1 |
| None | 64,100 | 145/1,766 | Under 0.3 |
| New | 73,100 | 54/722 | 1.2 |
| Old | 69,000 | 51/847 | 0.9 |
| New, with 100 nodes and one zone | 69,200 | 75/490 | 0.3 |

It did show that a slow primary needs the quotas. And the hundred nodes' rows waited 47 to 142 ms for flushes of 17 to 30, on a server that was a fifth idle. A node that had a quota counted every crowd,
so we take it that theirs had never ended since the cold start. A small crowd now counts only while the node is busy, quota or not. That is worse in the model, whose p99 passes 90 ms in 16 of 30 runs, but stays under 300.
With 49 nodes on one machine the two could not be told apart: 60 and 90 ms before, 110 and 50 after.

## A standby

With a round trip of 50 ms, the medians count the round trips to the server. A row takes one, a bad row two, a select two, and an insert between `BEGIN` and `COMMIT` three. One of each of the last two is the
[mark](the-check.md) of a backend that is seldom used. The p99 of selects and transactions was about sixteen, which fits a first use with its sweep. A standby adds none to the medians.

Three nodes with a standby on one machine, at 25,000 rows/s with four cores for the server, before and after all these changes. Latencies are p50/p99 in ms, and the cores that the host took are in brackets, so most of the difference may be the host's.

| Round trip | Before | After |
|---|---|---|
| 1 ms | 15/39 (0); 11/222 (2.1) | 5.6/557 (1.0); 4.0/45 (0); 4.4/11 (0.6) |
| 5 ms | 12/26 (2.9) | 8.0/18 (0.3) |

## The last question

Written first. What does the final build do at the target's full size, which one machine cannot hold? And with a hundred nodes, is it better to ignore small crowds?

[scaling.md](../docs/scaling.md#on-separate-machines) has the eight runs of build 16cfc29, with seeds 3901 to 3908. A ninth had a hundred nodes that count every crowd while they have a quota: 34/77 ms against 36/80. So that is still open.

## What limits each miss

| Miss | Evidence | Tried | To try next |
|---|---|---|---|
| 16 nodes | In the better run 13 nodes had a p99 of 19 to 27 ms, and two whose hosts took 25 and 40% of their cores had 54. In the worse, the seconds before the `ANALYZE` had 33 to 67, and the three after it over 300. In earlier profiles it doubled the CPU of 140 session backends | Pacing new backends; look-ups on warm ones; no quota for a brief crowd | Sharing session backends between startup parameters, if a sound way is found. Each set takes at least one on each node |
| A standby | Flushes took 12 to 25 ms against 7, with 7 to 13 backends in `SyncRep`, and 44 in the worst second. 1.3 to 1.9% of flushes rolled back, against 0.4 at most without; we did not log why, and a commit delay of 15 ms on one machine did not bring them on. On one machine three nodes had a p99 of 11 and 18 ms in their better runs | The same three. None shortens the standby's own delay, which we did not time here | Log the rollbacks' causes there. Racing keys that outwait the other's commit are the suspect |
| A killed node | For a second or two, a row costs the server up to 1.6 times as much, against three times before. In earlier profiles, 0.4 to 1 s of CPU went to 18 to 42 logins. Each node makes two trial logins when clients come after a pause | Profiles on borrowed backends, with a new mark after them; the cheaper test of rights. A first Parse showed nothing among the costly statements | One trial in place of two |
| 100 nodes with four zones | Reads and transactions wait 7 s for their zone's turn, and their clients' rows behind them. The turns' logins raise a row's cost from 56 to 89 µs | Flushes keep their backend; longer turns. The rate rose from 29,200 to 62,400, with all other changes | As for 16 nodes. Until then such nodes need six connections each |
