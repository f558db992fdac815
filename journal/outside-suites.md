# Running PostgreSQL's and pgx's own tests through the proxy

Our own tests cover the hazards that we thought of. These suites were written by people who had no proxy in mind. Both
were kept outside the repository and run in a private network namespace, on a fresh server each time.

The oracle was a direct run, not the expected files: directly, `create_index` fails on 18.6 (a plan differs), and `rules`
and `alter_table` fail on 15.20, for which the suite at hand was a little older. The expectation had been that only a
part of the schedule could run through a pooler. All of it ran, on the default 24 backends.

| Run | Regression tests that differ from direct, of 231 on 18.6 | pgx tests that fail, of 939 |
|---|---|---|
| First builds | 13, and `create_table_like` in one run of two | 9 |
| After the first fixes | 7 | 8 |
| After the second | 6 | 8 |

In one run on 18.6 after those, 703 inserts were merged, 268 replayed and 4,160 passed through. Each test has one connection and
its own tables, so this checks what a merged statement means, not how rows share a batch.

## What they found

| Test | Fault | Outcome |
|---|---|---|
| `inet` | **A bad row was stored.** `cidr('192.168.1.2/30')` is a cast while its argument is a literal, and a call of `cidr(inet)` once that is a parameter. Alone it fails; merged it stored 192.168.1.0/30 | Fixed |
| `partition_prune` | A function's `EXECUTE format('explain %s', $1)` missed the client's prepared statement. Asking why showed worse: such a function was taken to leave no state, and **a setting made through it was read by the next client** | Fixed: it pins |
| `plancache` | `EXECUTE` returned wider rows after `ADD COLUMN`, instead of 0A000. One statement on a dropped table made every read of `pg_prepared_statements` fail | Fixed |
| `identity`, `create_table_like` | A flush with a stale plan drew an ID and rolled back, so a lone client's first row in a new table got 3 | Fixed |
| `psql` | Describing an `EXECUTE` gave no columns | Fixed |
| `explain`, `functional_deps`, `guc` | A function could not see a prepared statement; an error gained a position; a fresh client's backend had PL/pgSQL loaded | No longer differ |
| `stats` | A new client could not set `temp_buffers`, since its backend had held another's temporary table | Fixed |
| `sequence` | `lastval()` outlived its sequence | Fixed |
| pgx, `TestConnExecPreparedTooManyParams` | With 65,536 parameters the server's count wraps to 0, and the proxy dropped the backend as malformed | Fixed |

For `currval()` in a default, the only exact cure is to pin a client at its
first draw, which would end merging in every database that has such a default or trigger; an error was judged better.

## What remained in 0.1.0

### PostgreSQL's regression suite

All of `parallel_schedule`, with `pg_regress --max-connections=8` and a node with default settings. The output is the
same for 225 of 231 tests on PostgreSQL 18.6, and for 212 of 217 on 15.20. The others:

| Test | Difference | Cause |
|---|---|---|
| `constraints` | A default that calls `currval()` fails with 55000 | The value was drawn in an earlier transaction, perhaps on another backend. Only a call in the client's own statement can be given it |
| `sequence` | A `CACHE 10` sequence gives 1, 11, 21 | A backend forgets its drawn values, and with them the cache, before it serves another client |
| `plancache` | `generic_plans` and `custom_plans` stay 0, and the plan does not turn generic | 0.1.0 prepared a statement anew for each transaction. Clients now share a backend's copies, and the test still differs |
| `prepare` | `pg_prepared_statements.statement` lacks the final semicolon | The view lists the node's copy of the statement |
| `stats` | Counts lag after `pg_stat_force_next_flush()`, and a new client need not add to `pg_stat_database.sessions` | Statistics belong to backends, and a merged insert runs on another one |
| `event_trigger_login` (18) | A login trigger does not fire for each client | In 0.1.0 it fired only when a backend was opened. It now [fires for each client too](../docs/security.md#login-triggers) |

The isolation suite was not run: it finds blocked sessions by their process IDs.

### pgx's suite

The development branch of August 2026 on PostgreSQL 18.6, with SCRAM, leaving out the tests that dial other addresses.
Of the 939 tests that pass directly, 931 pass through the node. The others:

| Tests | Cause |
|---|---|
| `TestFatalRxError`, `TestFatalTxError`, `TestConnPing`, `TestConnCheckConn`, `TestCheckIdleConn`, `TestPoolAcquireChecksIdleConns` | They give `pg_terminate_backend` the process ID from the cancel key, which named no backend in 0.1.0. It now [reaches that client](../docs/errors.md) |
| `TestBeginTxFatalErrorKillsConn` | It expects FATAL when its backend is terminated during a statement, and gets ERROR, [which no driver resends](../docs/compatibility.md#uncertain-outcomes) |
| `TestPrepareHandlesTimeoutBetweenParseAndDescribe` | It pauses between Parse and Describe to set off `statement_timeout`. The proxy waits for the Sync before it takes a backend, so the statement succeeds |

## The latest runs

Each suite had a fresh server, and a node with default settings.

| Suite | Server | Early build | `bbebcdf` | One fix later |
|---|---|---|---|---|
| River 0.52, main package, of 730 | 18 | 730 | 730 | 730 |
| pg-boss 10.4, without its test of an unknown host, of 190 | 18 | 190 | 190 | 190 |
| PostgreSQL's regression tests without `subscription`, of the 242 that pass directly | 19 | 235 of 241 | 235, 235 | 236 |

In the early run `psql` failed directly too, for want of a right to its output file. The regression suite took six and a half minutes through a node. These differ, as they [all did](probing-pass-through.md#real-software-with-default-settings) through `91fca2a`:

| Test | First difference |
|---|---|
| `constraints`, `plancache`, `prepare` | As in 0.1.0 |
| `guc` | An unknown `plpgsql.` setting is refused, since the backend has loaded PL/pgSQL already |
| `rowtypes_alter` | A prepared statement with a row's literal still runs after that row's type is altered. Directly it fails |
| `event_trigger_login` | The trigger's notice is missing, and its count is one higher |
| `stats` | A new client does not add to `pg_stat_database.sessions`. Two runs of the four passed, presumably since a backend was opened just then |

## DDL is slow

The suite took about three minutes through the proxy, against half a minute directly at a quieter time. The cleaner
measure is `pg_restore --jobs 4` of its database: 42 s against 2.4 s at first. The proxy was checking the catalog after
nearly every statement, 24,729 times in one run of the suite. Rationing the checks brought that to 13,204 and the restore
to 16 to 20 s. A second round of rationing made no difference that could be measured. What takes the rest was not
profiled.

A dump made with `--inserts` and replayed by psql gave the same database, but none of its 398,567 inserts merged: something
in its DDL pinned the session as having state that cannot be read back.
