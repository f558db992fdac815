# A hundred nodes' cold start

**Problem.** On separate machines a hundred nodes of three backends saturated the primary for the first 9 s, and never drained that backlog. In samples of `pg_stat_activity`
the look-up of definitions was 45% of the server's CPU then, and still 14% at seconds 18 to 24. [new-backends.md](new-backends.md#a-fleets-cold-start) has the earlier account.

## The sampler disturbed the run

It began with `CREATE TEMP TABLE`. In a new session that makes a temporary schema, and a change of any schema drops every plan of every backend.

| The look-up's next call on a warm backend, PostgreSQL 18 | CPU, ms |
|---|---|
| With nothing between | 1.3 |
| After a new session's first temporary table; two sessions | 9.0; 8.5 |
| After that session's second | 1.4; 1.2 |
| After an `ANALYZE` of the table | 1.2 |

The run's rate fell from 71,800 to 42,800 in the second in which the sampler began. So we take the 14% to be its doing, and some of the 45% may be. That is inferred: the run was not repeated for this entry.

## What each change gained

A node makes about nine look-ups in its first seconds: for each new name, and to verify what it knows behind a new backend's first mark. A warm one takes 1 to 2.5 ms. A backend's first takes 24 ms for versions and 31 for definitions.
So what counts is how often they are planned. These are ten nodes of three backends, from the server's log. Each line is one run.

| For each node | Plans | The look-ups' ms |
|---|---|---|
| Before; three runs | 2.5; 3.2; 3.4 | 47; 57; 71 |
| Only: the first 64 objects are verified by reading them again, so that the query for versions is not needed | 1.8 | 42 |
| Only: among many small nodes a look-up waits for the flushes' backend, for as long as its lease is under a second old | 2.0 | 33 |
| Both; three runs | 1.0 each time | 29; 31; 40 |

Reading again gives the same version from the same snapshot, so nothing is trusted on less evidence. It costs about 0.7 ms more a call, which is why it ends.
The wait costs a session up to one flush, and 2 s if another look-up hangs. It then asks on its own backend, as before.

**A study of a further form of a table takes two round trips, not five.** The plan's two statements, the form's second Parse and the table's version now go in one write, in the same order and each still in its own transaction.
The reference load has twelve or more forms, and a small node's only backend for flushes does nothing else during a study.

The p99 of the first 4 s, in ms, with 35 nodes on a server of three cores, all clients beginning at once, and no added round trip. The machine's load was about 90.

| Build | Runs |
|---|---|
| Before | 1,057; 1,466; 1,390; 1,040 |
| With the look-ups' two changes | 1,576; 1,369; 1,603 |
| And the studies' | 1,003; 1,037; 922. On a later commit 1,482; 1,365; 1,366; 1,178 |

So one machine shows no gain in latency beyond its noise, and the look-ups' changes alone had the worst runs. Leaving either of those out of the last build gave 949 to 1,527. Only the counts are sure.

## What did not pay, and what is left

- Cheaper planning. Naming `pg_class`'s columns, a fence around the parts, and turning off six kinds of plan each left a first call at 19 to 21 ms, against 18. The profile is flat, with the copying of nested subqueries on top.
- Not tried: a small query for plain objects, with the large one behind it. The study's query of the table is now the costliest first use, at 30 to 55 ms.
- A rolled-back flush for each kind of bad row stays. Only a guard that is always on would spare it.
- In six of the hundred nodes 111 rows ran alone, and waited 3 s each for the one session backend. We suspect that their first study had outlasted `study-wait`. If so, a small node's rows should wait longer for it.
