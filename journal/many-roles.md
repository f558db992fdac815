# More busy roles than backends

## The problem

A backend serves one role, so roles take turns, and a turn costs the server a login and a cold first statement. With 250 roles and 500 clients on 32 backends the node answered 27 requests a second, and PgBouncer 2,600.

All figures are from `carpoolbench tenancy --small`, with the server, the node and the clients on four busy cores. Each is one run, and runs of one build differ by up to a third.

The server's log of durations showed where a turn goes: 3.2 ms for the process, 3 for our look at its login, 2 for its first mark, 4 for the sweep that follows its first check, and **15 for planning the look-up of definitions**. A role's first insert also costs a study of 25 ms.
But the collapse was the scheduler's. A request that had waited 3 s could evict without any bound, so once all had, each lease was a login. And each release planned for 200 waiting queues, which took the node 15 ms a request.

## What each change gained

| Change | Requests a second | Server's µs for each |
|---|---|---|
| Before | 27 | 114,672 |
| Few logins at once, growing with the wait up to half of the backends. A backend in use stays for half a second. Queues that can only wait are not planned for | 2,071; 1,897 | 1,436; 1,472 |
| One role's backend reads the definitions for all roles of its database | 2,621 | 1,099 |
| A role with under eight clients passes its plain inserts through, so it needs no study and no second backend | 3,912 | 570 |
| PgBouncer 1.26 | 2,617; 3,268; 2,984 | 1,162; 938; 1,013 |

The p99 was 5.6 s, and PgBouncer's 8.6. An insert that may meet a conflict still merges, since only so does it keep its time of arrival.
With 1,000 roles on those 32 backends the rate was 2,900 against 4,100, and the p99 16 s against 35: we spend more of the server on the turns of those who wait.

The first form had a fixed turn, and passed inserts through for up to seven clients. An old test of 20 roles with five clients each on 4 and 8 backends then found no row merged, and with merging it took over 30 s in place of 10.
So only roles with up to three clients pass through, and a turn shrinks to 100 ms for a request that has waited a second. 250 roles then made 3,509 requests a second beside PgBouncer's 2,959, and the longest wait fell from 9.2 s to 6.3.
We had blamed the length of the turns for that test's time, and were wrong: with none it still took over 30 s. It is back at 10 with all of these rules off under 16 backends, but for the bound on logins at once.
The likely cause is the one reader of definitions, which cannot keep a backend there.

## What failed

50 roles with ten clients each need about 100 backends, one for flushes and one for the rest. They ran at 8,800 to 9,500 a second, and PgBouncer at 10,900 to 14,200, where some of its clients got no answer for the whole run.

| Attempt | Rate |
|---|---|
| Pass through the inserts of roles with up to 32 clients | 6,400 |
| Evict flush backends first, and pass through only while a role has none | 6,700 |

A row that passes through costs several times as much as one in a flush of six, which outweighs the logins. Like roles should [share a backend role](role-map.md).

## Questions about roles, in a line

Each client's login asks the server whether its role has changed, and each turn asks twice more. They waited for each other on one backend, and a login first waited for the answer that was under way.
Now they are sent as they come. Logins of one role still share an answer, but for a distant server up to eight questions are in flight.

| A new connection for each insert, 64 clients | Before | After | PgBouncer |
|---|---|---|---|
| The primary 20 ms away: a second; p50 | 813; 72 ms | 1,075; 50 ms | 1,208; 44 ms |
| On the same machine | 4,582 | 4,111 | 4,780 |

The second row is within the noise, and so was the gain for many roles. Our first try took the distance from the kernel, which saw only the near side of the benchmark's relay. A balancer would do the same, so the node times the answers.
To answer the login before the server has would save the last round trip, and admit a role that has just been barred.

## With cheaper backends

[A turn now costs 12 ms in place of 19](new-backends.md). Single runs of `tenancy --small`, on 32 backends and a busy machine:

| Load | Before | After | PgBouncer | Longest wait, s: ours; PgBouncer's |
|---|---|---|---|---|
| 250 roles | 3,673 | 3,792 | 2,194; 2,438 | 5.3; the whole run |
| 1,000 roles | 1,756 | 2,475; 2,120 | 3,925 | 17; the whole run |
| 50 like roles | 8,291 | 7,865; 6,767 | 13,000; 9,716 | 2.4; the whole run |

**What stops it.** To serve each of 1,000 roles every 15 s takes 67 turns a second, and each is a new process whose first statements are slow. PgBouncer's best runs are those in which it changes no backend's role: there a request costs the server 177 µs, and most roles get no answer.
When it does take turns, as with 250 roles, it is slower than the node. So its rate and no starving cannot both be had on few cores.
Fifty roles on 26 places have the same trade, and also flushes of five rows, which cost the server about as much for each as PgBouncer's inserts.

With 1,000 roles, 123 studies took 55 ms each, since each was its backend's first. So we had a role borrow another's plan at once while roles take turns ([patch](borrow-in-turns.patch)).
It made 1,602 against 2,120 a second, and 6,522 against 6,767 with 50 roles. That is within this machine's noise, but no gain: a borrowed plan sends a statement for each row.

## At full size: the pool's lock

We had blamed the server, from runs on four cores. With eight for it and 96 backends, 1,000 roles made 4,000 requests a second and left it half idle, and the typical request took 29 ms.
Each lease and each release planned for all who waited, under the pool's lock: 28% of the node's CPU, or 130 µs a request. Now that happens every 4 ms while the logins outnumber the backends, and a login's own idle backend is given in between.

Another 32-core machine, a quiet one; `tenancy many-roles` for 5 s after 3, with the variants in turns. Every audit was clean. PgBouncer was not run there.

| 1,000 roles, 2,000 clients | Thousand a second | p99, s | µs of the server, and the node |
|---|---|---|---|
| Before | 7.0, 8.0, 8.6 | 7.5, 7.0, 6.6 | 688 to 833; 393 to 483 |
| **A search every 4 ms** | 9.2, 10.3, 10.3 | 6.6, 6.2, 6.2 | 688 to 773; 374 to 411 |
| That, and the shortest turn lasts 400 ms, not 100 ([patch](longer-turns.patch)) | 11.7, 11.6, 11.8 | 6.8, 6.7, 6.8 | 578 to 598; 374 to 391 |
| That, and 16 logins at once at most | 11.6, 11.5, 11.4 | 6.7, 6.7, 6.8 | 596 to 605; 379 to 385 |

With 250 roles the search gave 12.6 and 11.1 against 10.9. With 50 it gave 59 against 66, in one run each, so it applies only where a login cannot have even one backend.
Longer turns gain a sixth, but bound the turns at 65 a second on 32 backends. By arithmetic 2,000 roles would then outlast `backend-wait`, so they were left out.

**The limit** is now the server, which is 89% busy. To serve 1,000 roles every 6 s takes 170 turns a second. At 12 to 19 ms each that is two or three of its cores, before a request has run.
