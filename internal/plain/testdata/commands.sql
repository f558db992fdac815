CREATE TABLE t (id serial PRIMARY KEY, a text, at timestamptz DEFAULT now());
CREATE SEQUENCE s;

? plain -Writes -Draws | SELECT a, lower(a), now() FROM t WHERE id = $1
? plain | ;
? plain | BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT x; RELEASE x; ROLLBACK TO y; COMMIT AND CHAIN
? plain Writes Draws -DrawsAny sequences:1 | INSERT INTO t (a) VALUES ($1) RETURNING id
? plain Writes -Draws | UPDATE t SET a = 'x' WHERE id = 1
? plain Draws | UPDATE t SET id = DEFAULT
? plain Draws -DrawsAny sequences:1 | SELECT nextval('s')
? plain Draws -DrawsAny sequences:1 | SELECT nextval($1) | public.s
? plain DrawsAny | SELECT nextval(pg_get_serial_sequence('t', 'id'))
? plain ReadsDraws | SELECT lastval()
? plain Draws | COPY t (a) FROM STDIN
? plain -Writes | COPY t TO STDOUT
? plain | TRUNCATE t; LOCK t; NOTIFY x, 'y'; SHOW work_mem; SET CONSTRAINTS ALL DEFERRED; SET TRANSACTION READ ONLY
? plain | DECLARE c NO SCROLL CURSOR FOR TABLE t; FETCH 5 FROM c; MOVE c
? plain | SELECT pg_advisory_xact_lock(1), pg_notify('a', 'b'), pg_sleep(0), random(), txid_current()
? plain | SELECT * FROM pg_settings, pg_stat_activity, pg_locks, pg_roles, pg_tables, information_schema.columns, information_schema.key_column_usage
? plain ReadsStatements | TABLE pg_prepared_statements
? plain RunsCode | DO $$BEGIN PERFORM 1; END$$

-- Skipped inserts
? plain Skips -SkipsWithin | INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING
? plain -Skips SkipsWithin | WITH i AS (INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING) SELECT 1
? plain -Skips -SkipsWithin | INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET a = excluded.a
? plain SkipsWithin | INSERT INTO t VALUES (1) ON CONFLICT (id) DO SELECT RETURNING id
? plain Skips | MERGE INTO t USING (SELECT 1 n) u ON id = n WHEN NOT MATCHED THEN INSERT VALUES (n)
? plain -Skips -SkipsWithin | EXPLAIN INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING
? plain SkipsWithin | EXPLAIN (ANALYZE) INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING
? plain SkipsWithin | DO $$BEGIN INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING; END$$

-- Settings
? plain local:app.tenant | SET LOCAL app.tenant = 7
? plain local:statement_timeout role:web schema:a schema:B | SET LOCAL statement_timeout = 5; SET LOCAL ROLE web; SET LOCAL search_path = a, "B"
? plain local:request.path role:anon schema:api | SELECT set_config('search_path', $1, true), set_config($2, $3, true), set_config('role', $4, true) | "api" | request.path | / | anon
? listed Plans local:work_mem | SELECT set_config('search_path', $1, true), set_config($2, $3, true), set_config('role', $4, true) | "api" | work_mem | 1 | anon
? plain local:a.b | SELECT set_config('a.b', $1, $2) | 1 | t
? listed set:a.b | SELECT set_config('a.b', $1, $2) | 1 | f
? listed set:a.b | SELECT set_config('a.b', $1, $2) | 1 | NULL
? listed set:a.b local:a.b | SELECT set_config('a.b', '1', random() > 0.5)
? plain local:a.b | SELECT set_config('a.' || 'b', '1', true)
? plain local:a.c | SELECT set_config('a.' || 'c', '1', true)
? plain role:? | SELECT set_config('role', a, true) FROM t
? owner Relaxes Applies | SELECT set_config(a, '1', true) FROM t
? listed set:jit | SELECT set_config(name, 'off', false) FROM pg_settings WHERE name = 'jit'
? owner | SELECT set_config(name, 'off', false) FROM pg_settings WHERE name = 'jit' OR true
? listed Plans | SET LOCAL TIME ZONE 'UTC'
? listed Settings set:timezone | SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE
? listed set:client_encoding | SET NAMES 'utf8'
? listed set:default_transaction_isolation -set:default_transaction_read_only | SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED
? listed set:session_authorization role:x | SET SESSION AUTHORIZATION x
? listed set:local.x | SET local.x = 1
? listed set:a.b reset:a.b | RESET a.b
? listed reset:work_mem | SET work_mem TO DEFAULT
? listed AnySetting reset: | RESET ALL
? listed AnySetting Releases Channels Statements reset:role | DISCARD ALL
? plain Relaxes -Applies | SET LOCAL synchronous_commit = off
? plain Relaxes Applies | SET LOCAL synchronous_commit = 'Remote_Apply'
? plain Relaxes Applies | SELECT set_config('synchronous_commit', a, true) FROM t
? listed Relaxes | SET client_min_messages = error
? listed Compiles | SET LOCAL plpgsql.variable_conflict = use_column
? listed | SET random_page_cost = 1.1
? owner | SET random_page_cost = 1.1234567
? owner | SELECT set_config('random_page_cost', (1 / 3.0)::text, false)
? owner Unlistable | SET seed = 0.5
? owner | UPDATE pg_settings SET setting = 'off' WHERE name = 'jit'

-- Other state
? listed Locks Keeps | SELECT pg_try_advisory_lock(1)
? listed Locks | SELECT (5::int8).pg_advisory_lock
? listed Locks | SELECT g.pg_advisory_lock FROM generate_series(1, 2) g
? listed Locks | SELECT "pg_catalog" . /* */ U&"pg_advisory_l\006fck" (1)
? listed Locks | DO $$DECLARE x text; BEGIN SELECT pg_advisory_lock INTO x (1); END$$
? listed Releases | SELECT pg_advisory_unlock_all()
? listed Channels | LISTEN x
? listed Cursors Keeps | DECLARE c CURSOR WITH HOLD FOR SELECT 1
? listed Statements | PREPARE p (int) AS SELECT $1; EXECUTE p(1); DEALLOCATE p
? listed Plans | SELECT 'now'::timestamptz
? plain | SELECT 'snow'::text
? owner Unlistable -Unseen | SELECT setseed(0.5)
? owner Unlistable | LOAD 'auto_explain'
? owner Unlistable | SELECT pg_backup_start('x')
? owner Unlistable | SELECT pg_replication_origin_session_setup('x')
? owner Unseen | SELECT query_to_xml('SELECT 1', true, true, '')
? owner | DO $$BEGIN PREPARE p AS SELECT 1; END$$
? owner | DO LANGUAGE plperl $$1$$
? owner | FROBNICATE t
? owner | SELECT 'unclosed

-- DDL
? listed Definitions Temporary -Keeps -Latent | CREATE TABLE u (id int REFERENCES t, a text DEFAULT lower('A'))
? listed Temporary Keeps -Definitions | CREATE TEMP TABLE u (id int)
? listed Temporary -Keeps | CREATE TEMP TABLE u ON COMMIT DROP AS TABLE t
? listed Temporary Keeps | SELECT 1 AS insert INTO TEMP u
? listed Definitions | SELECT * INTO u FROM t
? listed Definitions | ALTER TABLE t ADD b int; DROP INDEX x; GRANT ALL ON t TO public; CREATE INDEX ON t (lower(a)); COMMENT ON TABLE t IS 'x'
? listed | CREATE EXTENSION IF NOT EXISTS "uuid-ossp"
? listed -Latent | CREATE SEQUENCE turns; SELECT nextval('turns')
? listed -Latent | CREATE SEQUENCE s AS integer START WITH 1 INCREMENT BY 1 NO CYCLE OWNED BY t.id; CREATE TRIGGER x BEFORE INSERT OR UPDATE OF a ON t EXECUTE FUNCTION f()
? owner | CREATE EXTENSION plpython3u
? owner | CREATE TABLE u AS SELECT setseed(0)
? owner | ALTER TABLE t ADD CHECK (setseed(0)::text = '')
? listed Latent | CREATE FUNCTION f(x text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE x; END'
? listed -Latent | CREATE FUNCTION f(x text) RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM x; END'
? listed Latent | CREATE VIEW v AS SELECT setseed(0)
? listed -Latent Lingers set:a.b Locks -Keeps | CREATE FUNCTION f() RETURNS void LANGUAGE sql AS 'SET a.b = 1; SELECT pg_advisory_lock(1)'
? listed Lingers | CREATE RULE r AS ON UPDATE TO u DO ALSO INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING
? listed Lingers | CREATE TEMP VIEW v AS SELECT set_config('synchronous_commit', 'off', true)
? owner | CREATE TEMP VIEW v AS SELECT setseed(0)
? owner | CREATE FUNCTION pg_temp.f(x text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE x; END'
? owner | CREATE FUNCTION f() RETURNS void LANGUAGE c AS 'lib', 'f'
? listed Plans | VACUUM (ANALYZE) t; ANALYZE

? Unwatches | SET client_connection_check_interval = '1h'
? Unwatches | SET LOCAL "Client_Connection_Check_Interval" TO 0
? Unwatches | SELECT set_config('client_connection_check_interval', now()::text, true)
? Unwatches | DO $$BEGIN EXECUTE 'SET client_connection_check_interval = 2000'; END$$
? -Unwatches | SET client_connection_check_interval = '500ms'
? -Unwatches | RESET client_connection_check_interval
? -Unwatches | ALTER ROLE postgres SET client_connection_check_interval = '1h'
