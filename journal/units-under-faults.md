# Units, folded counters and slower pools, under faults

Several rows now merge as one unit, a counter's repeats fold into one update, triggers run over arrays, suspects share a round trip, and pools grow more slowly.
A model that wrote none of that recorded what clients sent and got while things failed, and checked the record against [the promises](../docs/promises.md).
**No audit found a lost or doubled write, a stored refusal, a partial unit or a wrong value.** All ran on one busy machine. [The last check](wider-merging-under-faults.md) had the same method.

## Real drivers

psycopg 2 and 3, asyncpg, node-postgres and postgres.js 3 wrote through two nodes to a primary with a synchronous standby. Nodes were killed, paused, drained and upgraded.
Links were cut, also with replies held back. Backends were terminated, the standby stopped, and the primary crashed, froze or failed over, also while commits waited for the standby.

| Promise | Check |
|---|---|
| An acknowledged row exists once, and a refused one never | Each row has a token |
| IDs and values are the client's own, and in order | Compared with the stored row, and with the times of send and reply |
| A unit is whole | All of its rows or none, with one transaction and one `now()`, also if it is uncertain |
| Each client gets its own count | No count twice. A second counter adds a random weight, which must be the step from the count before. Only uncertain rows may fill a gap |
| A trigger runs once for each row | Its log and its computed column, against the rows |
| An error goes only to its cause | It names that client's key. Any other error needs a fault |
| A client reads its own rows, under its own settings | A read of its last row, and a function that depends on `search_path` |

The audit caught eight kinds of damage that were put in on purpose. Eleven runs on 15, 18 and 19, from b0bcb87 to d12f097, made 2,586,639 attempts.
Of those, 496,728 had several rows: at least 286,396 shared a commit with another client, and 1,984 were uncertain. Nine runs were clean, and two had [unexpected errors](#what-was-found).
Three more ended before their audit, by mistakes of the script. One node's coverage counts showed 14,296 suspects in 4,474 shared round trips.
In 77,358 further inserts on 15 and 19, missing parents arrived while links broke. So 46 such suspects turned out good and were rolled back, and that audit was clean too.

**Pipelines at their commit.** Thirty clients of those drivers, pgx, lib/pq, pgJDBC and postgres.js 4 waited at a commit that passed through, with up to 700 statements. Then the server crashed,
the link broke or the backend was terminated. In 413 such requests on 15 and 18, none succeeded, hung or was sent again. pgJDBC stored part of some batches, as it does directly.

## An independent campaign

| Commit | Server | Run | Faults | Acknowledged | Uncertain | Complaints |
|---|---|---|---|---|---|---|
| 64e17d6 | 18 | Unchanged | 45 | 538,248 | 3,621 | 2,212 shared a transaction |
| 64e17d6 | 15 | Unchanged, with `--no-merge audited` | 34 | 875,475 | 3,155 | None |
| b0bcb87 | 19 | With the rule below | 50 | 409,919 | 1,249 | None |

The campaign expects that its table with a trigger, and all pipelines, pass through. That is outdated, but the same rule also guards pipelines with `BEGIN`, so it cannot just be ignored.
In the third run the trigger has an `EXCEPTION` clause, and only a pipeline with neither `BEGIN` nor that table may share. No pipeline shared a commit in the second run, so this campaign says little about units.

## What was found

**Slow growth let some clients hold up others.** On a cold pool, 30 clients each took a backend and kept it. These are the longest waits of another client's read, in seconds, from one run each on 18.
The second figure is with logins that have become 50 ms slower. Merged inserts and logins waited 0.12 s at most.

| The 30 | 26056ac | b0bcb87 | After the fix, 732ed3d |
|---|---|---|---|
| Wait for a locked table | 0.07, 0.21 | 0.48, 2.81 | 0.24, 0.32 |
| Run a long query | 0.17, 0.22 | 1.19, 1.58 | 0.21, 0.38 |
| Idle in a transaction | 0.10, 0.15 | 0.98, 1.41 | 0.22, 0.24 |

**A lost backend can end a postgres.js 3 application.** If it is lost under the query with which that driver ends its login, the node sends 08007 or 08001, which the driver does not catch.
Directly, it connects again after a broken link. No row is harmed. Both 26056ac and d12f097 do this.

**psycopg 3.2 got 26000 for statements that it took for prepared,** 818 times in two runs. If a bad row fails a pipeline, the server skips a later Parse, and psycopg does not notice. A direct connection shows the same. Not every client was traced.
With bad rows only at the end of its pipelines, three further runs of the whole mix had none. One client's statement never stood behind a bad row, and its errors began while links broke.
That fits [a bug of the node's](bugs/loss-between-parse-and-bind.md), which is fixed. About 18,000 requests that prepared a statement while links broke had missed it, since their server had no standby.

Thirty pipelines with two named Parses, some with a Close or `DEALLOCATE`, met a bad row, a lock, a cancel or a timeout on 18. All had the replies and left the statements of a direct connection. An uncertain unit ends its session.
A unit that is cancelled while it is parked kept none of its statements if a later one had a named Parse, which psycopg overlooked. That is [fixed](bugs/cancelled-pipeline-lost-its-statements.md).

**Four backends are right, but slow.** That is the least `max-backends`. With 208 clients and no fault, statements waited up to 9 s if there were two sets of startup parameters, as on 501c820, and 3.5 s with one.

## Draws in shared flushes

A flush reads what a function drew in the row's own statement, or in the next row's. Twenty-four clients in three time zones sent the same requests directly and through a node, with several forms and some bad rows in each round.
They called functions that return void, NULL, a record, a composite or a set, and inserted under `BEFORE` and `AFTER` triggers. All of those drew only for some rows.
Values, descriptions, error codes, `lastval()` and `currval()` were compared, each ID by the row that has it. None of 5,712 requests differed, on each of 15, 18 and 19.
The function that built its composite with `ROW` did not merge. One in SQL did, and none of its 672 requests differed on 18.

## Changed tests

No change from 501c820 to d12f097 eases a check of data or answers.

- The soak now reads the heap as the forced collection leaves it, without the garbage of the profile. A leak is live memory and still counts. The slack and the other three gauges are the same.
- One case of draws went from merging to passing through. It is still compared with a direct connection, and a new case must merge.
- The tests of shared function plans went with that mechanism.

## Not run

Power loss, full disks, dropped packets, several machines, balancers, migrations under units, a shared budget of three backends, the delivery of notifications, and the drivers for PHP and Ruby.
The servers had `fsync = off`, so only processes crashed.
Shared function plans and a read's check within its Sync were in the first runs, and have since been removed for other reasons.
