CREATE SCHEMA q;
CREATE TABLE q.a (id serial, body jsonb);
CREATE TABLE t (id int, a text);
CREATE TABLE t_history (LIKE t);
CREATE TABLE risky (id int);
CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM setseed(0); RETURN NEW; END';
CREATE TRIGGER x BEFORE INSERT ON risky FOR EACH ROW EXECUTE FUNCTION fire();
CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END';
CREATE FUNCTION relay(n int, command text DEFAULT 'SELECT 1') RETURNS void LANGUAGE sql AS 'SELECT run(command)';

-- Arguments that are seen
? plain | SELECT run('SELECT 1')
? listed set:a.b | SELECT run('SET a.b = 1')
? plain | SELECT run($1) | TABLE t
? owner Unlistable | SELECT run($1) | SELECT setseed(0)
? plain | SELECT run($1) | NULL
? owner Unseen | SELECT run(a) FROM t
? owner | SELECT run('SELECT setseed(0) -- x'::varchar(17))
? plain | SELECT relay(1)
? listed Channels | SELECT relay(command => 'LISTEN x', n => 1)
? owner | SELECT t.run FROM t

-- Quoted names and literals. x is not known.
? plain | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('SELECT %I, %L FROM %1$I WHERE %1$I = 1', x, x); END$$
? plain Draws | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE 'INSERT INTO q.' || quote_ident(x) || ' (body) VALUES (' || quote_nullable(x) || ')'; END$$
? owner Unlistable | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('INSERT INTO %I VALUES (1)', x); END$$
? plain | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('INSERT INTO %I.%I VALUES (1)', x, x || '_history'); END$$
? plain role:? | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('SET LOCAL ROLE %I; SET LOCAL a.b = %L', x, x); END$$
? listed AnySetting | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('UPDATE %I SET %I = 1', x, x); END$$
? listed Definitions | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('CREATE TABLE %I (LIKE t); CREATE INDEX ON q.%1$I USING gin (body)', x); END$$
? owner | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('SELECT * FROM %s', x); END$$
? owner | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('%I a.b = 1', x); END$$
? owner | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('SET LOCAL %I = 1', x); END$$
? owner | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('SELECT set_config(%L, ''1'', true)', x); END$$
? owner | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('SELECT %I(1)', x); END$$
? owner | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('SELECT * FROM pg_catalog.%I (1)', x); END$$
? owner | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('SELECT ($1).%I', x) USING 5::int8; END$$
? owner | DO $$DECLARE x text := (TABLE t); r record; BEGIN EXECUTE format('SELECT (hash_record($1)).%I', x) USING r; END$$
? owner | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('SELECT g.%I FROM generate_series(1, 2) g', x); END$$
? owner | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('WITH w AS (%I FROM t) SELECT 1', x); END$$
? owner | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('SELECT ''%I''', x); END$$
? owner | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('SELECT ''%L''', x); END$$
? owner | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('SELECT $a$%L$a$', x); END$$
? owner | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('SELECT 1 -- %L', x); END$$
? owner | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('SELECT date%L', x); END$$
? owner | DO $$DECLARE x text := (TABLE t); BEGIN EXECUTE format('TABLE ' || quote_ident(x) || ' LIMIT %s', 1); END$$
? owner | DO $$DECLARE x text := (TABLE t); y varchar(9) := quote_literal(x); BEGIN EXECUTE 'SELECT ' || y; END$$

-- Numbers, dates and relations
? plain | DO $$DECLARE n int := random(); d date := now(); BEGIN EXECUTE 'SELECT ''' || d || ''', ''' || n || ' days'' FROM t LIMIT ' || n + 1; END$$
? plain | DO $$BEGIN EXECUTE 'INSERT INTO t_' || to_char(now(), 'YYYY_MM') || md5('') || ' VALUES (1)'; END$$
? plain | DO $$DECLARE r regclass := (TABLE t); BEGIN EXECUTE 'SELECT count(*) FROM ' || r; END$$
? owner | DO $$DECLARE n int := random(); BEGIN EXECUTE 'SELECT 1 -' || n; END$$
? owner | DO $$DECLARE d date := now(); BEGIN EXECUTE 'SELECT ' || d; END$$
? owner | DO $$BEGIN EXECUTE 'SELECT ' || to_char(now(), (TABLE t)); END$$

-- The flow of values
? listed Locks | DO $$DECLARE c text := 'SELECT '; BEGIN IF random() > 0 THEN c := c || 'pg_advisory_'; END IF; EXECUTE c || 'lock(1)'; END$$
? plain | DO $$DECLARE c text := 'LISTEN x'; BEGIN c := 'SELECT 1'; EXECUTE c; END$$
? listed | DO $$DECLARE c text := 'SELECT 1'; BEGIN LOOP EXECUTE c; c := 'LISTEN x'; END LOOP; END$$
? listed | DO $$DECLARE c text; BEGIN c := 'LISTEN x'; PERFORM 1 / 0; c := 'SELECT 1'; EXCEPTION WHEN OTHERS THEN EXECUTE c; END$$
? listed | DO $$DECLARE c text; BEGIN <<b>> BEGIN c := 'LISTEN x'; EXIT b; c := 'SELECT 1'; END; EXECUTE c; END$$
? listed | DO $$DECLARE c text := 'SELECT 1'; d ALIAS FOR c; BEGIN d := 'LISTEN x'; EXECUTE c; END$$
? listed | DO $$<<b>> DECLARE c text := 'LISTEN x'; BEGIN DECLARE c text := 'SELECT 1'; BEGIN EXECUTE b.c; END; END$$
? owner | DO $$<<b>> DECLARE c text := 'SELECT 1'; BEGIN DECLARE c text; BEGIN b.c := 'x'; END; EXECUTE c; END$$
? owner | DO $$DECLARE c text := 'SELECT 1'; BEGIN SELECT a INTO c FROM t; EXECUTE c; END$$
? owner | DO $$DECLARE c text := 'SELECT 1'; BEGIN SELECT 'SELECT 1' INTO c UNION SELECT a FROM t; EXECUTE c; END$$
? owner | DO $$DECLARE c text := 'SELECT 1'; BEGIN UPDATE t SET id = 1 RETURNING a INTO c; EXECUTE c; END$$
? owner | DO $$DECLARE c text := 'SELECT 1'; BEGIN SELECT t.insert INTO c FROM t; EXECUTE c; END$$
? owner | DO $$DECLARE c text; BEGIN SELECT (0.5::float8). INTO c setseed; END$$
? owner | DO $$DECLARE a text := 'SELECT 1'; BEGIN ALTER TABLE t ADD CHECK (run(a) IS NULL); END$$
? owner | DO $$BEGIN EXECUTE N'SELECT set ' || 'seed(0)'; END$$
? owner | DO $$DECLARE c text := 'SELECT 1'; BEGIN CALL anything(c); EXECUTE c; END$$
? owner | DO $$DECLARE c text := 'SELECT 1'; BEGIN GET DIAGNOSTICS c = PG_CONTEXT; EXECUTE c; END$$
? owner | DO $$DECLARE a text := 'SELECT 1'; BEGIN EXECUTE (SELECT a FROM t); END$$
? owner | DO $$DECLARE c text := 'SELECT set'; BEGIN LOOP c := c || 'e'; EXECUTE c || 'd(0)'; END LOOP; END$$

-- A branch is left out only if its variable is NULL for certain.
? plain | DO $$DECLARE v text; BEGIN IF v IS NOT NULL THEN LISTEN x; END IF; END$$
? listed | DO $$DECLARE v text[]; BEGIN v := v || 'a'::text; IF v IS NOT NULL THEN LISTEN x; END IF; END$$
? listed | DO $$DECLARE v int[]; BEGIN IF (v || 1) IS NOT NULL THEN LISTEN x; END IF; END$$
? listed | DO $$DECLARE v text; BEGIN IF (v || current_schemas(true)) IS NOT NULL THEN LISTEN x; END IF; END$$
? listed | DO $$DECLARE v refcursor; BEGIN OPEN v FOR SELECT 1; IF v IS NOT NULL THEN LISTEN x; END IF; END$$

-- Joined lists
? plain | DO $$DECLARE l text; BEGIN SELECT string_agg(quote_ident(a), ', ' ORDER BY id) INTO l FROM t; EXECUTE format('INSERT INTO t (%s) SELECT %1$s FROM t', l); END$$
? plain | DO $$DECLARE c text := 'SELECT 1 FROM t WHERE true'; r record; BEGIN FOR r IN TABLE t LOOP c := c || format(' AND %I = %L', r.a, r.a); END LOOP; EXECUTE c; END$$
? plain | DO $$DECLARE l text[] := '{}'; x text; BEGIN FOR x IN SELECT a FROM t LOOP l := l || format('%I = 1', x); END LOOP; EXECUTE 'UPDATE t SET ' || array_to_string(l, ', '); END$$
? owner | DO $$DECLARE l text; BEGIN SELECT string_agg(a, ', ') INTO l FROM t; EXECUTE 'SELECT ' || l; END$$

-- A function that builds SQL must be the built-in one.
CREATE FUNCTION quote_ident(varchar) RETURNS text RETURN $1;
? owner | DO $$DECLARE x varchar := (TABLE t); BEGIN EXECUTE 'TABLE q.' || quote_ident(x); END$$
? owner | DO $$DECLARE x varchar := (TABLE t); BEGIN PERFORM run('TABLE q.' || quote_ident(x)); END$$

-- A client's own text has no holes.
? owner | SELECT U&"\e000"(1)
? owner | SELECT (1)
? plain | SELECT ''
