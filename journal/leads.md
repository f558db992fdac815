# Leads

Models that had not written the code tested 0.3.0, and then each group of fixes. What they showed by a script is in [bugs/](bugs/) or the known issues. This is the rest.

## Verdicts

| Lead | Verdict |
|---|---|
| An insert got only an orderly close in a switchover | Not repeated; lib/pq was not run |
| An unexpected 42804 under migrations | Probably the harness: its trigger gives that directly too after a change of type |
| Errors that end a session needlessly in a campaign | Remains. Five got 08006, and none was traced |
| No login for a minute after a long partition | Not repeated in five partitions of 50 s |
| `pgbench -M prepared` stalls | Confirmed, and open |
| A pin between a reload's check and its effect | 4 of 238 racing reloads left too many pins, and shut nobody out |
| Partitioned parents of foreign keys fill the lock table | They do so with merging off too |
| A JSON path computed in UTC; an old `ST_Transform`; a cancelled look-up | Confirmed, and fixed |
| Of 260 busy roles on 24 backends, some starve | In one run of each side by side, the longest wait was 6 s, and 11 s on 0.3.0. Each role was served 129 to 255 times. So the refusals probably come from slow logins, not from an unfair order. Open |
| A custom setting's name beyond ASCII reaches others; a statement reads the node's own settings; a locked `spatial_ref_sys` delays others; `lastval()` after `CREATE SCHEMA` | Confirmed, and fixed |
| A lone `UPDATE` is a deadlock's victim | Confirmed. It is the open deadlock through a flush |

## Not yet followed

- `pg_restore -c -j8` of 300 tables took 76 s through a node and 3 s directly, on a busy machine.
- Slonik's pool hung after a reset, and ts-postgres in drains. postgrejs reported 57P01 for five stored rows. None was compared with a direct connection.
- A UTF8 client was told `search_path` in Shift JIS.
- A session loses its empty temporary schema.
- With a full lock table, an insert that passed through got 08007. Under `exit_on_error`, a session outlived its error.
- Inserts missed a domain's function losing `STRICT`.
- A `NOLOGIN` of five seconds just after a restart ends open transactions. A role with 10,000 memberships logs in eight times slower.
- A role's `CONNECTION LIMIT` that one node has filled shuts out another. A console's remembered login is not handed on by an upgrade.
- In campaigns after the fixes: a call waited 30 s across several pauses and an upgrade; `SELECT 2; LISTEN` got 08007, and a login 57P03, under cancels alone; three sessions ended with "has not run" outside any fault.
- Not tried: Npgsql, Flyway, Liquibase, LDAP, TimescaleDB, Citus, and migrations under units.
