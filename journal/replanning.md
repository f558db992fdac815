# Planning hundreds of forms again

**Problem.** A table's version includes the server's start time, since a restored server can give other definitions the same catalog rows. So a restart or a failover
outdates every plan. Each form then read its table again, two at a time and in the order of arrival. The aim is that other inserts wait at most 100 ms more than direct clients.

## Options

| Option | Outcome |
|---|---|
| Leave the start time out after a clean restart | Not built at first, since a restore from a copy of the files looked the same. [Now it is](#plans-that-outlive-the-server) |
| Run rows alone until their form is planned | Not built. A row's first run on a session's backend needs a proof, which costs about what a study does, and a hot form would swamp the pool |
| More studies at once | Not built. Each needs another new backend, and those were the main cost |
| **One reading for a table's forms** | The memo's answer serves if it was asked for after the table was found outdated |
| **Keep the plan if the facts are the same** | Only where it rests on those facts and built-in objects alone: no condition, user's type or partition. Each backend still compares the new version before a flush commits |
| **The most wanted study first** | A busy form does not wait behind rare ones |

The three were measured only together.

## Measured

900 clients each send one row of a form of their own, on 300 tables, while one more inserts into a table that is already planned. PostgreSQL 18, one node, 12 cores of a busy machine.

| Event | Build | All 900 rows, s | The planned form's longest wait, ms |
|---|---|---|---|
| A restart | The previous release | 2.6 | 1,346 |
| | Before these changes | 2.8; 3.0 | 332; 119 |
| | With the three | 1.6; 1.2 | 768; 497 |
| | And a queue for new plans' first rows (deleted) | 1.5; 2.3; 1.3 | 1,123; 181; 757 |
| | The same, three runs at once on busier cores | 2.6; 3.2; 3.4 | 1,041; 47; 54 |
| | The three, and one rollback for all changed tables; likewise | 2.6; 3.0; 3.0 | 87; 153; 164 |
| Each table is altered | Before these changes | 2.4 | 67 |
| | With the three | 2.0 | 19 |

Direct clients were not timed here, so the aim is met for a migration and not shown for a restart.

**A wrong guess.** We took the planned form's long wait for a flush that had to prepare hundreds of new plans, and gave those a queue of their own. That changed nothing. The metrics then showed
300 rollbacks: a shared flush of rows under their old plans found one changed table at each try, and compared all the others again. It now learns of all at once.

**Under load it is still missed.** With 400 clients at 8,000 rows/s on 100 tables and two nodes, a restart of 0.6 s left a backlog of 8 s, and a migration of every table one of 3 s
(one run each on a busy machine, before the single rollback; in the first the cold start was not yet over). Direct clients were normal 1.75 s after a restart began. Every backend is new then, and must learn every table.

## A slow state that kept itself on

`carpoolbench run --proxies 2 --clients 400 --tables 100` was meant to time a restart, and never got as far as a normal state. Direct connections carried 8,000 rows/s with a p99 of 2 ms.

| Step | At 8,000 rows/s on 6 cores, then at 6,000 on 4 |
|---|---|
| At first | 700 to 1,800 rows/s. Most of the server's time went on planning the proof's catalog query, which is now kept prepared |
| After that | Seconds behind after 8 s, with batches of two rows and 113 flush backends |
| A flush that prepares statements is no sign of slow rows or tables; new backends come two at a time | Still behind after 9 s, with batches of two |
| A flush of many shapes may take longer before its tables are set apart; a first form of [slow growth](common-bound.md) | Normal after 6 s |
| Slow growth as it is now | Normal after 4 s, with a p99 of 3 to 4 ms |

A slow flush set all of its tables apart. Their small flushes needed more backends, each of which had to prepare every table, which made flushes slow.

## Beside direct clients

The same 900 forms on 12 cores that nothing else used, three restarts each. The planned form's longest wait was 34, 46 and 48 ms among 900 direct connections, and 65, 66 and 82 through a node, so the aim is met there.
Before new backends were [paced](many-nodes.md) it was 83, 99 and 116. All 900 rows still take 0.7 to 0.9 s, against 0.08 directly.

Under load, with 400 clients at 6,000 rows/s on 100 tables, two nodes and six cores for the server, one run each:

| Build | The restart, ms | p99 over 8 s, ms | Backends afterwards |
|---|---|---|---|
| Look-ups borrow backends | 584 | 1,441 | 83 |
| New backends are paced too | 377; 457 | 741; 1,102 | 60; 52 |
| The same with `max-backends=12` | 336 | 668 | 24 |

In the first 3 s of the second run, reading the tables again took the server 0.9 s, the proofs' look-ups 0.6, sweeps 0.6 and comparing versions 0.5. Inserts were planned 10,700 times.
Only the first of those is paid once by a node. The rest is paid by each backend for each table, so the next step is to send a table's rows to backends that know it.

## Noticing that the server is back

Those restarts were brief. After a longer one the node lost more time before it even knew: its pause between dials doubled up to a second. That pause now stays at 0.1 s, or 30 ms for each node,
and grows to a second only over half a minute. A young outage then costs a starting server about 30 refused logins a second from up to 30 nodes.

Two nodes, one of each build, watched the same eight restarts of 2 to 3 s. From the server's "ready" to the node's took 93 to 538 ms before, with a median of 327, and 33 to 140 after, with a median of 66.

The backlog is as it was. By the server's log of statements over a millisecond, the first second after a restart under load had 81 logins. Reading the tables took 1.2 s, of which 0.8 went on parsing and planning that query,
on 17 backends. 37 new session backends were swept, for 0.4 s. The server's six cores had six to seven processes ready throughout.

## Plans that outlive the server

A campaign with about 200 forms showed what the new studies cost. After each restart a node got through about 35 a second on saturated cores, and the next restart began them all again.

A node now [has evidence](evidence-for-staying.md#asking-the-successor) of what the next server has, so the start time has left the version. A table keeps the moment of its latest study. A new backend compares its version only if the
next server has all that could be seen at that moment. Otherwise the table is stale as before. So a failover costs only the tables that were studied since the last health check, and a restore costs all. The guards outlive it too.

| Option | Outcome |
|---|---|
| One bookmark for all studies, and keep all plans or none | Rejected on paper. With thousands of forms some study is always under way |
| The moment at which a version was first read | Wrong. A study can describe its statement under DDL that is then lost, and the old version's check would pass again |
| **The moment of a table's latest study** | Chosen. A mutant that ignores it stores 1234570 for 1234567.89, in `wrong-plan-outlives-a-definition-that-a-failover-has-lost` |
| The same for the proofs of statements that pass through | Not built. They are still read again |

The offsets of time zones are asked for anew. A row that arrived before the failover keeps those of the old server, as it would for a minute after an update of the server's rules.
[riding-out-failures](riding-out-failures.md#where-the-time-goes) has the gain.
