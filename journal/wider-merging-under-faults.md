# Wider merging and upgrades, under faults

Updates, deletes, triggers and calls now merge, upserts go by `COPY`, and nodes upgrade in place and leave a silent primary early.
A model that wrote none of that recorded what clients sent and got while things failed, and checked the record against [the promises](../docs/promises.md).
**No run lost an acknowledged write, applied one twice, stored a refused one or gave a wrong value.** All ran on one busy machine.

## An independent campaign

It shares no code with the project, and has three nodes, a primary with a synchronous standby, and overlapping faults. It judges 31 promises,
among them durability, IDs, errors, order, sessions, and that a fault explains each failure.

| Commit | Server | Run | Faults | Acknowledged | Uncertain | Complaints |
|---|---|---|---|---|---|---|
| 4b6ce8d | 18 | Seed 1 | 51 | 279,297 | 1,922 | 1,019 shared, 2 resets |
| 4b6ce8d | 15 | Seed 2 | 44 | 221,865 | 2,248 | 617 shared, 2 resets |
| 4b6ce8d | 18 | Seed 3, lost backends only | 40 | 81,013 | 349 | 2,577 shared |
| c1928b5 | 18 | Seed 1, TLS, large batches | 48 | 511,892 | 4,492 | None |
| 2133fe3 | 18 | Seed 1 | 52 | 570,139 | 2,934 | None |
| 2133fe3 | 15 | Seed 2 | 47 | 678,323 | 3,219 | 6 resets |

**Shared:** the campaign expects that a table with a trigger never merges. That trigger only returns its row, and so now merges by design.
In the last three runs it has an `EXCEPTION` clause, so that the check again has a table that must pass through. Those runs are also stricter in two rules:
a refusal may end a session only as a FATAL, outside a transaction and not for a lone insert; and a reset after a Flush is excused only where a commit is possible.

**Resets:** the campaign allows a reset in place of 08007 only after a Flush. But a crashing server sends a warning, which pushes a pipeline's results out too.
The client then has all its results, and gets a reset where 26056ac gave 08007. The six examples that were printed, of ten, were all of this kind.
Crashing a server whose commit waits for its standby shows it at will. The outcome is still reported as uncertain: psycopg 2 and 3, asyncpg, node-postgres
and postgres.js 3 all fail, as they do directly. The manual now says so. The campaign's rule was not loosened.

`carpoolbench faults` on 4b6ce8d and 18, with 1,000 clients at 8,000 rows/s and the forms increment, tallied, appended, upsert and heartbeat:
90 faults, 2,270,933 rows acknowledged, 5,852 uncertain, no failure unexplained, and a clean audit.

## Real drivers

Those five drivers wrote through two nodes: increments, claims and deletes that race, audit and counter triggers, a call, and upserts with racing keys.
The audit finds each write's token, compares each returned count with its place in the row's history, and each trigger's effects with its rows.
It caught four kinds of damage that were put in on purpose.

Twelve runs on 15, 18 and 19, the last on 2133fe3, made 3,867,412 attempts. Nodes were killed, paused for up to 20 s, drained and upgraded, backends
were terminated, and the primary crashed, failed over or froze. Every audit was clean.

- No client saw an error during 32 upgrades, with and without TLS. Settings, `LISTEN`, an open transaction and cancel requests kept working.
- A frozen primary was left 0.6 to 1.1 s after the promotion. Its waking, unfenced, changed nothing.
- Keys that race steadily never made a `COPY` fail in the first run of upserts, since the probe stays on. Races in bursts, after many new keys, made 65 fail. No client saw that.

## Not run

Power loss, full disks, silently dropped packets, several machines, several upstreams, balancers, migrations of triggers under load,
and the drivers for Java, Go, PHP and Ruby. The independent campaign's and the drivers' servers had `fsync = off`, so only processes crashed.
