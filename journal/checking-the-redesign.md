# Checking the redesign

Blocked rows, durability, refusals, the budget, `PAUSE`, old passwords and pass-through were all replaced after `26056ac`. A model that wrote none of that
listed the promises, and checked them while the changes landed. The machine was shared, with a load of 65 to 290 on 32 cores, so nothing here measures speed.

## What is promised, and what less than before

The brief's promises stand word for word: success only when durable, each row once, own IDs and errors, order, reading one's own rows, and no retry of an uncertain batch.
**No promise about stored rows was narrowed with default settings.** Two are wider: a row has its own LSN, and `DO SELECT` waits for the row that it met.

| The manual now says | Judgement |
|---|---|
| It no longer says that a gap in the analysis of statements cannot hand state to another client | **The real loss of this redesign.** The promise of no leak stands, but it rests on the proof being right, where a reset used to stand behind it. Another tester found such leaks within minutes, mostly in kept plans |
| `plain-functions` can hide a lower `synchronous_commit`, and `unproved-code=share` can lose or pass on state | Both are off by default. The second is about what `26056ac` always did |
| A client that runs unproved code, or whose catalog is closed, takes a capped pin | Exact, but such an application may now get 53300 beyond 14 clients of 24 backends. Of 69 everyday statements and triggers, 6 made an owner, such as `setseed`, `crosstab` and `set_limit` |
| A parked row obeys `park-timeout` only, and a crowd's timeouts come late | About time. A row that would have timed out may be stored, and is told so |
| `PAUSE` disconnects what outlasts 5 s | Costs connections, and may make a commit uncertain |
| A refused `SET`, and some unproved requests, get FATAL | Costs connections; nothing has run |
| A client that has all results, and waits for its Sync, gets a reset for 08007 | Both mean uncertain |
| All clients end when the primary has lost commits, and a node changes clusters only in a pause | Costs connections or time, and is safer for data |
| `SHOW synchronous_commit` hides a lower default | A visible difference, towards durability |
| Clients get 18 of 24 backends; no `COPY` under logical decoding; PostGIS passes through | Costs speed |

## The campaign

A primary, a synchronous standby and three nodes ran under overlapping faults for 60 s, with 400 or 800 clients. A checker that shares no code with the project
compared every request and reply with the tables. Its self-test caught all planted damage. Each run was made once; only the hunt for the refused logins used seeds again. The servers had `fsync=off`, so only processes crashed.

**No acknowledged row was lost, doubled or given a wrong ID, value, role or setting, and no refused row was stored,** on PostgreSQL 15, 18 or 19.
The mixes included large batches, lost backends, asynchronous commits, 8 backends, TLS, long faults, and old primaries and standbys that came back.

| Build | Runs | Faults | Attempts | Acknowledged | Uncertain | Flagged replies |
|---|---|---|---|---|---|---|
| `5ef74e5`, before the proof was in use | 6 | 156 | 1,423,133 | 1,376,932 | 9,985 | 59 resets; 4 wrong codes for unsent requests |
| A little later | 1 | 21 | 189,103 | 180,212 | 1,382 | 1 reset; 5 wrong codes |
| `f7b21d5`, with the proof | 7 | 146 | 1,522,113 | 1,488,157 | 6,911 | 4 resets; 26 wrong codes |
| `8cb20d0` | 3 | 91 | 284,862 | 271,747 | 2,975 | 3 resets; 7 wrong codes |
| `56b2ca3` | 3 | 56 | 764,369 | 748,096 | 3,819 | 3 resets; 358 without a reply, since a node took no login and so the fault never ended |
| The same, only returns of an old primary, for 45 s | 3 | 25 | 600,066 | 574,972 | 17,788 | 8 resets; 505 without a reply, for that cause |
| With its fix, the same mix | 6 | 58 | 843,740 | 794,156 | 38,941 | 17 resets; 7 wrong codes |
| `73be7e8`, the last that was checked | 2 | 51 | 1,110,280 | 1,091,258 | 3,656 | 3 resets; 5 wrong codes |

A third run of `73be7e8`, with 8 backends on 15, gave no verdict. While the standby was away, the campaign's own query, by a third role, got no answer through one node
for 75 s. No login was refused. Probably the other two roles' waiting commits held the one spare place: staged by a script, that gives a third role 53300 on both builds.

The first six runs used the checker unchanged. Then it got two excuses, which the author of the new refusals had proposed:

- A refusal may be FATAL if it says that nothing has run. That is stricter about data, since those rows must then be absent. It does not check that the FATAL was called for.
- A pipeline that has fetched all results by a Flush may be reset. That outcome was uncertain anyway.

The wrong codes are errors that end a session where 08001 would have kept it. One cause that is left has a case. A few resets remain flagged too. Those that were read had no Flush: a crashing server's warning had pushed the results out while the client paused ahead of its Sync.
The manual allows that reset, and the excuse was not widened.

A server's `synchronous_commit=off` no longer reaches the barrier, since backends override it. So some runs gave half of the clients that value at login.

The migrations program ran three times to its end, on 18 and 19, with 427,000 inserts amid 421 migrations. In the two runs whose differences were all read, each was a known harmless one: a direct prepared
statement keeps a domain's old default, and 0A000 comes ahead of a bad value's error. A fourth run stopped on a 42804 that the program did not expect, and was not traced.

## Other checks

| Check | Result |
|---|---|
| 23 set-ups of real drivers insert through a locked table, migrations, an absent standby, a pause with a restart, a new password, terminations, a restart, a crash, a drain, a kill and a failover; and through four faults of 42 s | 39,765 inserts, none wrong |
| Ten drivers run transactions, savepoints, batches, `COPY`, cursors and settings through those faults, and with waits of 1 s, on 15, 18 and 19 | No wrong row, tenant or ID. postgres.js 3 exits and asyncpg's pool sticks when a transaction's connection ends; both did so directly too |
| With the standby away, 97 ways to lower the level and write, and 43 to skip a row, each sent in six ways | Two acknowledged too early; see below |
| Those and 38 writes that look like reads, on warm backends, in three ways | None acknowledged |
| 29 kinds of DDL give a warm statement a lower level, a setting or a lock, in three ways | None acknowledged, and nothing leaked |
| `PAUSE` meets ten kinds of unfinished work, with and without the right to terminate | It returned, and no row came after it |

Not checked: power loss, full disks, dropped packets, `LISTEN`, two-phase commit under faults, replication connections, and attacks on the rule for old passwords.

## What was found

| Find | On `26056ac` | State |
|---|---|---|
| `PREPARE` and `EXECUTE` of a `DO NOTHING` in one query succeeded without the standby, and a failover lost the row | No | Fixed |
| The shared barrier did not keep `remote_apply`, after a cancel or a skip | No | Fixed |
| `record_in` ran a domain's check that lowered the level | Not tried | Gone with the proof |
| A FATAL refusal inside a transaction ended a postgres.js 3 process | No | Fixed |
| A write that was never sent got 08007, if the server died while the node took a mark | No | Fixed |
| With a standby named, each statement of a pipeline took a round trip for a mark | No | Fixed |
| Behind a fence, `PAUSE` waited out `session-silence` in 5 of 34 runs | It never returned | Fixed |
| With the standby away and the budget full, the barrier took the node's only own backend. No login got in, not even to the console, until the commits ended | No barrier of that kind | Fixed: it had shown in 1 of 25 returns of an old primary, and then did in none of 58 |
| A custom setting that a function could have made, but did not, reads as `''` | Yes | Open |
| A backend that is lost between a named Parse and its Bind ends the session with 08006 | The campaign flags the like there | Fixed |
| A failover while the standby is behind ends idle clients, even if it lacks only rollbacks and commits that nobody was told of: 12 of 12 | No such rule | The manual now says so |

Two wrong guesses. A login that hung while the standby was away was the check's own fault: it had given the role a password. And a run with a quarter
of the usual rows looked like a slowdown, but `26056ac` did no better in alternating runs under the same load.
