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
| `pg_restore -c -j8` is slow | Confirmed, with no error: 300 tables took 62 s, 59 s on 0.3.0 and 5 to 7 s directly, on three busy cores. Each of its 3,750 definitions costs a sweep and two look-ups, and a database's look-ups take turns. Not changed, since it is only slow |
| A `NOLOGIN` just after a restart ends open transactions | No bug. Only the client from before the restart was ended, as the restart itself does directly. One that had connected since went on |
| Without a password look-up, logins meet a `CONNECTION LIMIT` | Confirmed, and [fixed](bugs/trial-logins-filled-a-limit.md) |
| Inserts miss a domain's function losing `STRICT` | Confirmed where the check passes it NULL, and [fixed](bugs/domain-missed-a-function-losing-strict.md) |
| A UTF8 client is told `search_path` in another encoding | Confirmed, and [fixed](bugs/path-was-reported-in-another-encoding.md) |
| Under `exit_on_error`, a session outlives its error | Confirmed for merged rows, and [fixed](bugs/exit-on-error.md) |
| Savepoints that the node answers keep `transaction_timeout` from starting | Confirmed, and [fixed](bugs/savepoints-put-off-their-begin.md) |
| A session loses its empty temporary schema; `EXPLAIN` and `from_sql` show the rewriting of `lastval()` | Confirmed, and [open](bugs/temporary-schema-and-explain-differ.md) |

## Not yet followed

- ts-postgres hung in drains, and was not compared with a direct connection. Slonik and postgrejs hang directly too.
- With a full lock table, an insert that passed through got 08007.
- A role with 10,000 memberships logs in eight times slower.
- A refusing login trigger's notices are lost.
- In campaigns with 12 backends or many upgrades, on overloaded cores, some requests waited 30 s. Under constant migrations and three zones, one load ran at half of 0.3.0's rate.
- Campaigns report sessions that end with "has not run" outside any fault. In three of three that were traced, the request before had spanned a fault, which ends a direct session too.
- A user's own `pg_backend_pid()` is ignored. Notices can come on the other side of a RowDescription.
- Nothing bounds the locks of many plain tables in one shared flush. A script with 600 tables of 14 indexes did not fill a small lock table, since its flushes stayed small.
- DDL during a backlog of rounded times gave 53000 twice.
- A count of 0 may skip its barrier under `DISABLE MERGING`. Flushes that have `remote_apply` by a default can fill a role's limit. A transaction can wait for a pin that its own waiters hold.
- DDL that gives a table code closes a flush's backend, which can end a client with an old password. A backend that holds a locked sequence's rows skips the test for its end.
- An added column that is named like an `ORDER BY` alias gives 42702.
- `explain` says "Merged" for a literal `'now'`, and under `session_replication_role = replica`. A password login in a `PAUSE` seems to open a backend. After an `UPGRADE`, five old pins of 16 backends left room for one.
- Campaigns gave three 53000 across two pauses, and five 57P01 around `FINISH UPGRADE` and an eviction. None was traced.
- A strict campaign on 18 (f0baf1f9; 99 faults, 310,000 confirmed rows) lost and doubled nothing. Besides known issues, it had a pipeline's 08006 and a read's 08007 that were not traced.
- By reading: a backend that is kept for its process ID may be given up only after another client has waited for a second.
- In 72 drains under a flood of logins, 11 connects got a bare close, mostly when the drain came during an upgrade. Not traced.
- A prepared `SELECT * FROM f()` can still get 0A000 after an added column, behind an equivalent `SET search_path`, a dropped column or swapped names.
- Remaking the proxy's role can cost one login a 57P03. A listed host that refuses the proxy's password gets a failed login every 2 s, and the node logs nothing.
- A function that writes many partitions counts as one lock, and partitioned parents of foreign keys as none. Several writes in one query got their 57014 at about twice the timeout.
- By reading: a rebuilt host that repeats its address and timeline may hide a promotion, and a skewed clock of the storage may date a failover as a drill.
- With three runs of `TestWrongPasswordsAndUnknownNamesHoldUpNoOne` on one core, wrong passwords waited out `backend-wait` and got 53300, in one run of nine, before and after the newest fixes alike.
- Not tried: Npgsql, Flyway, Liquibase, LDAP, TimescaleDB and Citus.
