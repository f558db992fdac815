-- Names that are not read as SQL is.
CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM setseed(0); RETURN OLD; END';
DO $$BEGIN FOR i IN 1..9 LOOP EXECUTE format('CREATE SCHEMA s%s; CREATE TABLE s%1$s.orders (a int)', i); END LOOP; END$$;
CREATE SCHEMA "a--b" CREATE TABLE orders (a serial);
CREATE SCHEMA "a/*b*/" CREATE TABLE orders (a serial);
CREATE SCHEMA "7" CREATE TABLE orders (a serial);
CREATE SEQUENCE "x--y";
? plain sequences:1 | SELECT set_config('search_path', 's1, A--b', true); INSERT INTO orders DEFAULT VALUES
? plain Draws schema:? | SELECT set_config('search_path', 'a/*b*/', true); INSERT INTO orders DEFAULT VALUES
? plain Draws schema:? | SELECT set_config('search_path', 'U&"s1"', true); INSERT INTO orders DEFAULT VALUES
? plain Draws | SET LOCAL search_path = 007; INSERT INTO orders DEFAULT VALUES
? plain -Draws -schema:? | SELECT set_config('search_path', '"$user",$user , s1', true); INSERT INTO orders DEFAULT VALUES
? plain -DrawsAny sequences:1 | SELECT nextval('public . x--y')
? plain DrawsAny | SELECT nextval('x/**/')
? plain DrawsAny | SELECT nextval('040000')
? listed set:characteristics.tenant | SET SESSION characteristics.tenant = 1
? plain local:characteristics.tenant | SET LOCAL characteristics.tenant = 1
? listed set:default_transaction_read_only | SET SESSION SESSION CHARACTERISTICS AS TRANSACTION READ ONLY
? owner | SELECT pg_input_is_valid('1', 'int/**/')
? plain Writes | INSERT INTO some_temporary_table VALUES (1)

CREATE VIEW seeded AS SELECT setseed(0)::text;
? owner | TABLE ONLY (seeded)
? owner | SELECT 1 WHERE EXISTS (TABLE ONLY (seeded))

-- A row that moves is deleted from its partition.
CREATE TABLE jobs (id int, open bool) PARTITION BY LIST (open);
CREATE TABLE open_jobs PARTITION OF jobs (PRIMARY KEY (id)) FOR VALUES IN (true);
CREATE TABLE reminders (job int REFERENCES open_jobs ON DELETE CASCADE);
CREATE TRIGGER x BEFORE DELETE ON reminders FOR EACH ROW EXECUTE FUNCTION fire();
? owner | UPDATE jobs SET open = false
? plain | UPDATE open_jobs SET id = 2

-- A cascade and a refresh run as the table's owner, whose schema "$user" then is.
CREATE SCHEMA postgres CREATE TABLE orders (a serial);
CREATE FUNCTION public.note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO orders DEFAULT VALUES; RETURN OLD; END';
CREATE FUNCTION public.noted() RETURNS int LANGUAGE sql AS 'INSERT INTO orders DEFAULT VALUES RETURNING a';
SET search_path = public;
CREATE TABLE head (id int PRIMARY KEY);
CREATE TABLE tail (id int REFERENCES head ON DELETE CASCADE);
CREATE TRIGGER x BEFORE DELETE ON tail FOR EACH ROW EXECUTE FUNCTION note();
CREATE MATERIALIZED VIEW summary AS SELECT noted() WITH NO DATA;
? plain -Draws | DELETE FROM tail
? Draws | DELETE FROM head
? Draws | REFRESH MATERIALIZED VIEW summary

-- What a backend keeps for good
CREATE FUNCTION is_mail(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT lower($1) ~ '^[a-z0-9]+@'$$;
CREATE FUNCTION is_word(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN $1 > ''; END$$;
CREATE FUNCTION is_recent(timestamptz) RETURNS bool STABLE LANGUAGE sql AS $$SELECT $1 > '2020-01-01'$$;
CREATE FUNCTION allowed(int) RETURNS bool RETURN true;
CREATE FUNCTION is_allowed(int) RETURNS bool LANGUAGE sql AS 'SELECT allowed($1)';
CREATE DOMAIN mail AS text CHECK (is_mail(VALUE));
CREATE DOMAIN word AS text CHECK (is_word(VALUE));
CREATE DOMAIN folded AS text CHECK (is_word('a'));
CREATE DOMAIN recent AS timestamptz CHECK (is_recent(VALUE));
CREATE DOMAIN seats AS int CHECK (is_allowed(VALUE));
CREATE TABLE indexed (a text);
CREATE INDEX ON indexed (is_mail(a));
? plain -KeepsTypes | SELECT is_mail('a'), 'a'::word, is_recent(now())
? plain KeepsTypes -KeepsPath -KeepsStyle | SELECT 'a'::mail, 1::seats
? plain KeepsTypes -KeepsStyle | TABLE indexed
CREATE FUNCTION is_new(timestamptz) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT $1 > '2020-01-01'$$;
CREATE TABLE visits (who text, at timestamptz);
CREATE UNIQUE INDEX ON visits (who) WHERE is_new(at);
? plain KeepsStyle | INSERT INTO visits VALUES ('a', now())
? plain KeepsTypes | SELECT 'a'::folded
? plain KeepsStyle | SELECT now()::recent
CREATE FUNCTION s1.allowed(int) RETURNS bool RETURN false;
? plain KeepsStyle | SELECT 1::seats
? plain KeepsPath | DO 'DECLARE t text COLLATE "house_RULES"; BEGIN END'
? plain -KeepsTypes | DO 'DECLARE t character varying COLLATE "C"; u timestamp with time zone; r record; BEGIN END'
? plain declares:staged | DO 'DECLARE t staged.amount%TYPE; BEGIN END'
? makes:a makes:b makes:c -makes:d | CREATE TEMP TABLE IF NOT EXISTS a (); CREATE TYPE pg_temp.b AS (); SELECT INTO TEMP TABLE c; CREATE TABLE d ()
CREATE TABLE work (v float8);
CREATE FUNCTION pass(n numeric) RETURNS text LANGUAGE plpgsql AS 'DECLARE x work.v%TYPE := n; BEGIN RETURN x; END';
CREATE FUNCTION stage(name text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE format('CREATE TEMP TABLE %I (v numeric)', name); END$$;
CREATE FUNCTION job(name text) RETURNS text LANGUAGE plpgsql AS $$BEGIN PERFORM stage(name); RETURN pass(1); END$$;
CREATE FUNCTION numbered(n int) RETURNS text LANGUAGE plpgsql AS $$BEGIN EXECUTE format('CREATE TEMP TABLE %I ()', 'job_' || n); RETURN pass(1); END$$;
? makes:work | SELECT job('work')
? makes:other -makes:work | SELECT job('other')
? makes:work | SELECT job(reverse('krow'))
? -makes:work | SELECT numbered(length(version()))

-- Libraries that run SQL of their own. None of them need be installed.
CREATE FUNCTION area() RETURNS int RETURN 1;
CREATE FUNCTION add_node() RETURNS int RETURN 1;
CREATE FUNCTION run_job() RETURNS int RETURN 1;
CREATE FUNCTION distribute() RETURNS int RETURN 1;
CREATE FUNCTION blocker() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END';
CREATE FUNCTION versioning() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END';
CREATE TABLE readings (a int);
CREATE TRIGGER x BEFORE INSERT ON readings FOR EACH ROW EXECUTE FUNCTION blocker();
CREATE TRIGGER y BEFORE DELETE ON readings FOR EACH ROW EXECUTE FUNCTION versioning('during', 'postgres.orders', true);
UPDATE pg_proc SET prolang = 13, prosqlbody = NULL, prosrc = proname, probin = '$libdir/' || library
FROM (VALUES ('area', 'postgis-3'), ('add_node', 'postgis_topology-3'), ('run_job', 'timescaledb-2.17.0'), ('distribute', 'citus'),
  ('blocker', 'timescaledb-2.17.0'), ('versioning', 'temporal_tables')) f (name, library) WHERE proname = name AND oid >= 16384;
? plain -Writes | SELECT public.area()
? owner | SELECT add_node()
? owner | SELECT run_job()
? owner | SELECT distribute()
? plain -Draws | INSERT INTO readings VALUES (1)
? plain Draws | DELETE FROM readings
