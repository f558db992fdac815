# Probing the cheaper rows, the pool's pacing and the listener's lease

Earlier speed-ups gave wrong answers that no test caught. So a model that had written none of these changes read each for what it assumes,
and tried that with real drivers. The machine was shared and very busy, so the times only show that nothing hung. The scripts are not kept.

## Found

| What | New? | Outcome |
|---|---|---|
| A lagging shared backend counted against a listener's `statement_timeout`. Its `SET` got 57014, which ended the session | Yes | [Fixed](bugs/wait-for-notifications-was-timed.md) |
| After a cancel, a listener's own notification had another process ID | No | [Fixed](bugs/own-notification-had-another-process-id.md) |
| Migrations that run no code make an owner | More of them do | Left |

**The migrations.** Of 13 scripts, most written to provoke it, 9 make an owner since [this fix](bugs/own-code-was-replaced-unseen.md), and 2 did before. It takes three statements in one transaction:
the first renames a schema, defines unproved code or names a table with an unproved trigger, and the last alters or drops something. With a free pin all 13 succeed. With none, the
commit stands, but is answered only after `backend-wait`, and the session then ends with 53300, as [the manual says](../docs/sessions.md#what-pins-a-backend) of any late pin.
A narrower rule was not tried. Any `ALTER` can run code, by a rewrite or an event trigger, so it needs a list of harmless subcommands, and a mistake there loses state.
The migrations of Django, pg-boss, Graphile Worker and DBOS pass on 8 backends.

## Tried, with no wrong answer

| Change | Trial | PostgreSQL |
|---|---|---|
| The order of rows; fewer claims, probes and guards | 1,000 clients of asyncpg and psycopg on two nodes, in two time zones, with bad rows and racing duplicates. Eleven tables: two keys in either order, none, partial and exclusion ones, partitions, conflict clauses, a self-reference and a generated foreign key, which did not merge. DDL, locks and terminated backends. Returned IDs, times and counts were compared with the table, errors with a direct replay, and contents with a twin | Nine tables on 18 and one more later, most also on 15 and 19 |
| No claims without races; forgotten plans | Five of those tables, and the next row's trial on 400, under the race detector, in a build whose thresholds were 100 rows and 0.3 s | 15, 18 |
| Shared checks | 150 clients that describe before each row, while columns are renamed, defaults changed, rights revoked and one table locked | 15, 18, 19 |
| Bad rows in the dock; queued calls that keep to their backends | 800 clients of node-postgres, postgres.js and pgx in its five modes, with batches and `lastval()`. Each error had to name its own row | 15, 18, 19 |
| The server's 0A000 | 210 raw exchanges beside direct ones: savepoints, pipelines, the unnamed statement, a closed or dropped `information_schema` | 15, 18, 19 |
| A listener's own notifications | 16 psycopg2 clients on 6 backends beside a direct listener, under cancels; on 18 and 19 also DDL and terminated backends | 15, 18, 19 |
| Pool growth; the look-ups' backend | pgbench on a one-core server, with `ANALYZE` and rare roles and startup parameters. To open 40 transactions at once took at most 2.3 s, and 2.1 before | 18 |
| Turns | Six nodes of five backends, each with 18 kinds of login, and a restart. The longest wait was 6.1 s, and 6.5 before | 18 |

**False alarms.** The audit took a column for a key in tables that had none. Once it expected the error of a key that, by the workload's design, only a later row could have stored.

**Not tried.** Failover, TLS, and the real migration tools of Rails, Prisma and Alembic. The terminated backends left no row uncertain, so that path was not reached.
