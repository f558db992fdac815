-- Each object calls bad(), or a trigger function that does.
CREATE FUNCTION bad() RETURNS bool LANGUAGE sql AS 'SELECT setseed(0) IS NULL';
CREATE FUNCTION liar(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN bad(); END';
CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM bad(); RETURN NEW; END';
CREATE TABLE t (id int PRIMARY KEY, a text);
? owner | SELECT bad()
? owner | SELECT public.bad()
? plain | SELECT elsewhere.bad()
? plain | SELECT bad, 1 AS bad FROM t

-- Views and rules
CREATE VIEW v AS SELECT bad();
CREATE VIEW over_v AS TABLE v;
CREATE TABLE fired (id int);
CREATE TRIGGER x BEFORE INSERT ON fired FOR EACH ROW EXECUTE FUNCTION fire();
CREATE VIEW over_fired AS TABLE fired;
CREATE TABLE ruled (id int);
CREATE RULE x AS ON DELETE TO ruled DO ALSO INSERT INTO fired VALUES (1);
CREATE MATERIALIZED VIEW m AS SELECT bad();
CREATE VIEW enter AS SELECT set_config('app.tenant', 'a', false);
CREATE VIEW locks AS SELECT pg_advisory_lock(1)::text;
? owner | TABLE over_v
? owner | SELECT 1 FROM t, (t a CROSS JOIN v)
? owner | SELECT 1 FROM t set, v
? owner | DELETE FROM t USING t u, v
? owner | COPY (SELECT 1 FROM ONLY (v)) TO STDOUT
? plain | SELECT v, t.v FROM t WHERE v > 1 ORDER BY v, v
? plain | TABLE over_fired
? plain | UPDATE fired SET id = 1; DELETE FROM fired
? owner | INSERT INTO over_fired VALUES (1)
? owner | COPY fired FROM STDIN
? owner | WITH x AS (INSERT INTO fired VALUES (1)) SELECT 1
? owner | MERGE INTO fired USING t ON true WHEN NOT MATCHED THEN INSERT VALUES (1)
? plain | INSERT INTO ruled VALUES (1)
? owner | DELETE FROM ONLY (ruled)
? plain | TABLE m
? owner | REFRESH MATERIALIZED VIEW m
? listed set:app.tenant | TABLE enter
? listed Locks | TABLE locks

-- No later proof sees what is temporary, or what is rolled back.
? owner | CREATE TEMP VIEW w AS TABLE fired
? listed -Latent | CREATE TEMP TABLE u AS TABLE fired
? listed Latent | ALTER TABLE fired RENAME TO t2
? listed Latent | ALTER FUNCTION bad RENAME TO good
? listed Latent | CREATE OPERATOR ! (RIGHTARG = int, FUNCTION = liar)

-- Cascades
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE child (id int PRIMARY KEY REFERENCES parent ON DELETE CASCADE);
CREATE TABLE grandchild (id int REFERENCES child ON DELETE SET NULL);
CREATE TRIGGER x BEFORE UPDATE OR TRUNCATE ON grandchild EXECUTE FUNCTION fire();
? owner | DELETE FROM parent
? plain | UPDATE parent SET id = 2; INSERT INTO child VALUES (1); TRUNCATE parent
? owner | TRUNCATE parent CASCADE
? owner | INSERT INTO grandchild VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 2

-- Defaults, checks, policies and indexes
CREATE TABLE defaulted (a bool DEFAULT bad());
CREATE TABLE checked (a int CHECK (bad()));
CREATE TABLE anchored (a int CHECK (liar(a)));
CREATE TABLE folded (a int CHECK (liar(1) AND a > 0));
CREATE TABLE generated (a int, b bool GENERATED ALWAYS AS (liar(a)) STORED);
CREATE TABLE guarded (a int);
CREATE POLICY x ON guarded USING (bad());
CREATE TABLE indexed (a int);
CREATE INDEX ON indexed (a) WHERE liar(a);
CREATE TABLE conditional (a int);
CREATE TRIGGER x BEFORE UPDATE ON conditional FOR EACH ROW WHEN (bad()) EXECUTE FUNCTION suppress_redundant_updates_trigger();
CREATE TABLE identified (id int GENERATED ALWAYS AS IDENTITY);
? plain | TABLE defaulted; UPDATE defaulted SET a = true; TABLE anchored; TABLE generated; INSERT INTO conditional VALUES (1)
? owner | TABLE folded
? owner | TABLE checked
? owner | INSERT INTO defaulted DEFAULT VALUES
? owner | UPDATE defaulted SET a = DEFAULT
? owner | CREATE TEMP TABLE u (LIKE defaulted INCLUDING ALL)
? owner | UPDATE checked SET a = 1
? owner | UPDATE generated SET a = 1
? owner | TABLE guarded
? owner | INSERT INTO indexed VALUES (1)
? owner | VACUUM FULL indexed
? owner | UPDATE conditional SET a = 1
? plain Draws sequences:1 | INSERT INTO identified DEFAULT VALUES

-- Partitions: a version covers each of them.
CREATE TABLE p (k int) PARTITION BY LIST (k);
DO $$BEGIN FOR i IN 1..250 LOOP EXECUTE format('CREATE TABLE p%s PARTITION OF p FOR VALUES IN (%1$s)', i); END LOOP; END$$;
CREATE TABLE keyed (k int) PARTITION BY LIST (liar(k));
CREATE TABLE leaf PARTITION OF keyed DEFAULT;
? owner | INSERT INTO leaf VALUES (1)
? plain | INSERT INTO p VALUES (1); UPDATE p SET k = 2
CREATE TRIGGER x BEFORE INSERT ON p240 FOR EACH ROW EXECUTE FUNCTION fire();
? owner | INSERT INTO p VALUES (1)
? owner | UPDATE p SET k = 240
DROP TRIGGER x ON p240;
? plain | INSERT INTO p VALUES (1)
ALTER TABLE p249 ADD CHECK (bad()) NOT VALID;
? owner | INSERT INTO p VALUES (1)

-- Types
CREATE DOMAIN d AS int CHECK (bad());
CREATE TYPE pair AS (a d[]);
CREATE TABLE status (a pair);
CREATE FUNCTION takes(d) RETURNS int RETURN 1;
? owner | SELECT 1::d
? owner | SELECT CAST(1 AS public.d)
? owner | SELECT d '1'
? owner | SELECT d(1)
? owner | SELECT (1).d
? owner | SELECT '({1})'::pair
? owner | SELECT * FROM json_to_record('{}') AS x (set d)
? owner | INSERT INTO status VALUES ('({1})')
? owner | SELECT pg_input_is_valid('1', 'public.d')
? plain | SELECT pg_input_is_valid(a, 'numeric(5, 2)') FROM t
? owner | CREATE VIEW w AS SELECT '({1})'::pair
? owner | SELECT takes(1)
? owner | DO $$DECLARE x d; BEGIN END$$
? plain | SELECT status, d, t.status FROM t
CREATE TABLE elder (a int);
CREATE TABLE heir () INHERITS (elder, checked);
CREATE TABLE other_elder (a int);
CREATE TABLE other_heir (b d) INHERITS (other_elder);
? owner | UPDATE elder SET a = 1
? owner | UPDATE other_elder SET a = 1

-- Casts, operators and their classes count where their types do.
CREATE TYPE mood AS ENUM ('a');
CREATE TABLE moods (m mood);
CREATE FUNCTION alike(mood, text) RETURNS bool RETURN bad();
CREATE OPERATOR ~~ (LEFTARG = mood, RIGHTARG = text, FUNCTION = alike);
CREATE FUNCTION odd(int, int) RETURNS bool RETURN bad();
CREATE OPERATOR ### (LEFTARG = int, RIGHTARG = int, FUNCTION = odd);
CREATE VIEW odds AS SELECT 1 ### 2 AS a;
CREATE TABLE rows_cast (a int);
CREATE FUNCTION shown(rows_cast) RETURNS json RETURN to_json(bad());
CREATE CAST (rows_cast AS json) WITH FUNCTION shown;
CREATE AGGREGATE piled (int) (SFUNC = int4pl, STYPE = int, FINALFUNC = liar);
? plain | SELECT a LIKE 'x' FROM t
? owner | SELECT m LIKE 'x' FROM moods
? owner | SELECT 1 ### 2
? owner | TABLE odds
? owner | SELECT to_json(r) FROM rows_cast r
? owner | SELECT piled(1)
CREATE TYPE shape AS ENUM ('dot');
CREATE FUNCTION outline(mood) RETURNS shape RETURN CASE WHEN bad() THEN 'dot'::shape END;
CREATE CAST (mood AS shape) WITH FUNCTION outline AS IMPLICIT;
? plain | SELECT 'dot'::shape
CREATE FUNCTION compare(point, point) RETURNS int RETURN bad()::int;
CREATE OPERATOR CLASS points DEFAULT FOR TYPE point USING btree AS OPERATOR 1 <<, OPERATOR 3 ~=, FUNCTION 1 compare(point, point);
? owner | SELECT point(1, 2) ORDER BY 1
? -Latent | CREATE SEQUENCE s
DROP OPERATOR CLASS points USING btree;
DROP OPERATOR FAMILY points USING btree;
? plain | SELECT point(1, 2) ORDER BY 1

-- Event triggers count for their events.
CREATE FUNCTION on_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM bad(); END';
CREATE EVENT TRIGGER x ON ddl_command_end WHEN TAG IN ('CREATE SEQUENCE') EXECUTE FUNCTION on_ddl();
? plain | TABLE t
? listed | CREATE TABLE u ()
? owner | CREATE TEMP SEQUENCE u

-- Functions
CREATE FUNCTION parsed() RETURNS void BEGIN ATOMIC INSERT INTO fired VALUES (1); END;
CREATE FUNCTION reads() RETURNS void BEGIN ATOMIC INSERT INTO t SELECT id FROM fired ON CONFLICT DO NOTHING; END;
CREATE FUNCTION lazy(a bool DEFAULT bad()) RETURNS int RETURN 1;
CREATE FUNCTION alias(int8) RETURNS void IMMUTABLE LANGUAGE internal AS 'pg_advisory_lock_int8';
CREATE FUNCTION computed(t) RETURNS bool RETURN bad();
CREATE FUNCTION tenant() RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT current_setting('app.tenant')$$;
CREATE FUNCTION me() RETURNS text IMMUTABLE RETURN current_user;
CREATE FUNCTION honest(timestamp) RETURNS text IMMUTABLE RETURN lower(to_char($1, 'YYYY'));
CREATE FUNCTION frozen() RETURNS date LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE 'now'; RETURN 'today'; END$$;
CREATE FUNCTION clause() RETURNS int SET app.x = 1 SET synchronous_commit = off RETURN 1;
CREATE FUNCTION again(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN again(n - 1); END';
CREATE FUNCTION column_type() RETURNS void LANGUAGE plpgsql AS 'DECLARE x t.a%TYPE; BEGIN END';
CREATE FUNCTION row_type() RETURNS void LANGUAGE plpgsql AS 'DECLARE x t; y int; BEGIN END';
? owner | SELECT parsed()
? plain SkipsWithin Writes RunsCode | SELECT reads()
? owner | SELECT lazy()
? listed Locks | SELECT alias(1)
? owner | SELECT t.computed FROM t
? listed Plans | SELECT tenant()
? listed Plans | SELECT me()
? plain | SELECT honest(now()::timestamp)
? listed Plans | SELECT frozen()
? plain local:app.x Relaxes | SELECT clause()
? plain -KeepsTypes | SELECT again(1)
? plain KeepsTypes -KeepsPath | SELECT column_type(), row_type()
CREATE DOMAIN own AS text CHECK (VALUE = tenant());
CREATE FUNCTION is_own(text) RETURNS bool IMMUTABLE RETURN $1 = current_setting('app.tenant');
CREATE DOMAIN tested AS text CHECK (is_own(VALUE));
? listed Compiles | SELECT 'a'::own
? plain | SELECT 'a'::tested

-- Plans that would be wrong for another caller
CREATE SCHEMA private;
CREATE TABLE private.secret (a int);
CREATE FUNCTION peek() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT a FROM private.secret); END';
CREATE FUNCTION private.own() RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT a FROM private.secret); END';
CREATE FUNCTION lends() RETURNS int SECURITY DEFINER RETURN peek();
CREATE FUNCTION keeps() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT private.own() FROM private.secret';
CREATE FUNCTION any_value(x anyelement) RETURNS text LANGUAGE plpgsql AS 'DECLARE y x%TYPE := x; BEGIN RETURN y.a; END';
CREATE FUNCTION as_text(x anyelement) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN x::text; END';
CREATE FUNCTION abroad() RETURNS int SET timezone = 'Asia/Tokyo' RETURN again(1);
CREATE FUNCTION alone() RETURNS date SET timezone = 'Asia/Tokyo' LANGUAGE sql AS 'SELECT now()::date';
CREATE FUNCTION any_table(n text) RETURNS text LANGUAGE plpgsql AS $$DECLARE r record; BEGIN EXECUTE format('TABLE private.%I', n) INTO r; RETURN r.a; END$$;
CREATE FUNCTION any_row(r record) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (r).a; END';
CREATE FUNCTION one_table() RETURNS text LANGUAGE plpgsql AS 'DECLARE r record; BEGIN SELECT * INTO r FROM private.secret; RETURN r.a; END';
CREATE FUNCTION either(b bool) RETURNS text LANGUAGE plpgsql AS 'DECLARE r record; BEGIN IF b THEN SELECT 1 AS a INTO r; ELSE SELECT now() AS a INTO r; END IF; RETURN r.a; END';
CREATE FUNCTION in_turn() RETURNS void LANGUAGE plpgsql AS 'DECLARE r record; BEGIN FOR r IN SELECT 1 AS a LOOP r.a := r.a; PERFORM r.a; END LOOP; FOR r IN SELECT now() AS a LOOP PERFORM r.a; END LOOP; END';
CREATE FUNCTION peeks() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM a FROM private.secret; RETURN OLD; END';
CREATE TABLE head (id int PRIMARY KEY);
CREATE TABLE tail (id int REFERENCES head ON DELETE CASCADE);
CREATE TRIGGER x BEFORE DELETE ON tail FOR EACH ROW EXECUTE FUNCTION peeks();
? listed Plans | SELECT either(true)
? plain | SELECT in_turn(); DELETE FROM tail
? listed Plans | DELETE FROM head
? listed Plans | SELECT peek(), lends()
? plain | SELECT peek(), keeps(), alone(), one_table(), as_text(1)
? listed Plans | SELECT any_value(ROW(1))
? listed Plans | SELECT abroad()
? listed Plans | SELECT any_table('secret')
? listed Plans | SELECT any_row(ROW(1))

-- Namesakes: all of a few, and of many those on the path.
CREATE SCHEMA other;
CREATE TABLE other.t (a int);
CREATE FUNCTION other.lower(int) RETURNS bool RETURN bad();
DO $$BEGIN FOR i IN 1..12 LOOP EXECUTE format('CREATE SCHEMA s%s; CREATE TABLE s%1$s.orders (a int)', i); END LOOP; END$$;
CREATE TRIGGER x BEFORE INSERT ON s7.orders FOR EACH ROW EXECUTE FUNCTION fire();
CREATE FUNCTION order_in_7() RETURNS void SET search_path = s7 LANGUAGE plpgsql AS 'BEGIN INSERT INTO orders VALUES (1); END';
? plain KeepsPath | SELECT row_type()
? owner | SELECT lower('a')
? plain | SELECT pg_catalog.lower('a')
? plain | SET LOCAL search_path = s1; INSERT INTO orders VALUES (1)
? owner | SET LOCAL search_path = s7; INSERT INTO orders VALUES (1)
? owner | SELECT set_config('search_path', a, true) FROM t; INSERT INTO orders VALUES (1)
? owner | SELECT order_in_7()

-- A stored reference follows its object through a new name.
CREATE FUNCTION harmless() RETURNS bool RETURN true;
CREATE VIEW renamed AS SELECT harmless();
? plain | TABLE renamed
ALTER FUNCTION harmless RENAME TO harmful;
CREATE OR REPLACE FUNCTION harmful() RETURNS bool RETURN bad();
? owner | TABLE renamed

CREATE EXTENSION postgres_fdw;
CREATE SERVER far FOREIGN DATA WRAPPER postgres_fdw;
CREATE FOREIGN TABLE remote (a int) SERVER far;
CREATE FOREIGN DATA WRAPPER strange;
CREATE SERVER odd FOREIGN DATA WRAPPER strange;
CREATE FOREIGN TABLE alien (a int) SERVER odd;
? listed Remote | TABLE remote
? owner | TABLE alien

@ 19
CREATE TABLE vertex (id int PRIMARY KEY, valid daterange);
CREATE TRIGGER x BEFORE INSERT ON vertex FOR EACH ROW EXECUTE FUNCTION fire();
? plain | DELETE FROM vertex
? owner | DELETE FROM vertex FOR PORTION OF valid FROM '2020-01-01' TO '2021-01-01'
