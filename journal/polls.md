# What many nodes' polls cost the server

## The problem

With 48 nodes, a profile of the server gave 18% to the nodes' own questions. Three of them read something of every connection, and each node asks for itself.
With 400 idle connections on PostgreSQL 18, a prepared call takes this much of its backend's CPU:

| Call | µs |
|---|---|
| `SELECT 1` | 16 |
| The server's count of written rows | 36 |
| `pg_lock_status()` | 227 |
| `pg_stat_get_activity(NULL)` | 1,074 |
| The same for one process | 480 |
| `pg_stat_get_backend_idset()` with one wait event each | 607 |

I had hoped to read only the busy backends. But any of these functions first copies the state of all, so that saves half at most.

## What was built

| Poll | Change |
|---|---|
| The look at the locks | A look that finds nobody waiting for long lasts until somebody could be: 600 ms in place of 200. It foresees exactly as much |
| The load | The count of rows is read as before. The wait events are counted only if flushes were fighting, after 100 ms of the server's work for this node, or 20 times a second by all nodes together |
| The census | One pass over the connections in place of two. All nodes together already took about 30 a second at most |

48 nodes with 3,000 rows/s, all on four cores of a busy machine. These are calls and ms of execution in each second, from `pg_stat_statements`, in two alternating runs. Waits for a core are in the times.

| | Calls before | After | ms before | After |
|---|---|---|---|---|
| The look | 96; 71 | 35; 36 | 36; 20 | 13; 11 |
| The load | 45; 46 | 46; 45 | 86; 84 | 30; 27 |
| The census | 20; 19 | 20; 20 | 109; 96 | 45; 41 |

With 100 nodes, 400 backends and 35,000 rows/s, on a quiet machine that gave the server 8 cores, three alternating runs:

| | Before | After |
|---|---|---|
| The server's µs for each request | 122; 120; and 96 in a run that was still catching up | 110; 112; 111 |
| p99, ms | 85; 78; 1,154 | 92; 67; 76 |

## One look for all nodes

The load and the census no longer grow with the nodes, but in an overload, when each node counts at every reading as before. The look still did: a node with batches looks 1.7 times a second.

From eight nodes on, one that has found nobody waiting for long now holds an advisory lock that is named after the time until which that holds. The others try the next six such names in the same statement, and read the locks only if none is taken.
The time is the server's, so a node that stops leaves nobody blind. While somebody is near a look for a deadlock, each node reads for itself as before.

100 backends took turns on PostgreSQL 18 with `max_connections` at 1,100, on four busy cores. Two alternating runs of 500 calls, with 400 connections and again with 1,000:

| | Calls that read the locks | Backend's µs for each, 400 | 1,000 |
|---|---|---|---|
| Each for itself | 500 | 616; 582 | 610; 608 |
| With the bulletin | 5 | 404; 338 | 369; 340 |

So the lock table is read about twice a second in each database, whatever the nodes. The gain is smaller than we had thought: over half of a call is the start of its plan on a backend whose caches are cold, and idle connections add nothing, since the function visits every place.
For 100 nodes it is about 45 ms a second. We had turned this design down on paper, since any role can take such a lock and so blind the nodes. That is still so. It brings back a bystander's 40P01, and no wrong answer.
A role that may not take advisory locks gets no look at all among so many nodes.

These were judged on paper:

| Design | Why not |
|---|---|
| Between rare looks, every batch waits only 1 ms for a lock | The statement that sets that costs each flush 20 to 30 µs. From about 1,000 flushes a second that is more than the looks of 48 nodes, and harmless waits would roll batches back |
| One node looks, and tells by `NOTIFY` | Each is a commit, so an idle server would write, and silence would prove nothing |
| One node looks, and the others ask it | Nodes need not reach each other today, and one that is paused would leave all blind |

A health check reads nothing of other connections. It is six short statements, between two and four times a second for each node.
