-- The shapes of ordinary software, which must share backends.

-- A queue with a table for each name
CREATE SCHEMA mq;
CREATE TABLE mq.q_mail (id bigint GENERATED ALWAYS AS IDENTITY, visible timestamptz, body jsonb);
CREATE FUNCTION mq.table_of(queue text) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN lower('q_' || queue); END$$;
CREATE FUNCTION mq.put(queue text, body jsonb) RETURNS SETOF bigint LANGUAGE plpgsql AS $$
DECLARE
  target text := mq.table_of(queue);
BEGIN
  RETURN QUERY EXECUTE format($q$ INSERT INTO mq.%I (visible, body) VALUES (clock_timestamp(), $1) RETURNING id; $q$, target) USING body;
END$$;
CREATE FUNCTION mq.take(queue text, seconds int, most int) RETURNS SETOF mq.q_mail LANGUAGE plpgsql AS $$
DECLARE
  command text;
BEGIN
  command := format($q$
    WITH due AS (SELECT id FROM mq.%I WHERE visible <= clock_timestamp() ORDER BY id LIMIT %s FOR UPDATE SKIP LOCKED)
    UPDATE mq.%I m SET visible = clock_timestamp() + %L FROM due WHERE m.id = due.id RETURNING m.*$q$,
    mq.table_of(queue), most, mq.table_of(queue), make_interval(secs => seconds));
  RETURN QUERY EXECUTE command;
END$$;
? plain Draws sequences:1 | SELECT mq.put($1, $2) | mail | {}
? plain -Draws | SELECT * FROM mq.take($1, 30, 10) | mail

-- An event store whose readers take a condition in SQL
CREATE TABLE events (stream text, n bigint);
CREATE FUNCTION events_of(stream varchar, since bigint DEFAULT 0, filter varchar DEFAULT NULL) RETURNS SETOF events LANGUAGE plpgsql AS $$
DECLARE
  command text := 'SELECT * FROM events WHERE stream = $1 AND n >= $2';
BEGIN
  PERFORM pg_advisory_xact_lock(hashtext(stream));
  IF events_of.filter IS NOT NULL THEN
    command := format(command || ' AND (%s)', events_of.filter);
  END IF;
  RETURN QUERY EXECUTE command || ' ORDER BY n' USING stream, since;
END$$;
? plain | SELECT * FROM events_of($1, $2) | account-1 | 0
? plain | SELECT * FROM events_of($1::varchar, $2::bigint, $3::varchar) | account-1 | 0 | NULL
? plain | SELECT * FROM events_of($1::varchar, $2::bigint, $3::varchar) | account-1 | 0 | n < 5
? owner | SELECT * FROM events_of($1::varchar, $2::bigint, $3::varchar) | account-1 | 0 | setseed(0) IS NULL

-- Audit and history triggers
CREATE TABLE accounts (id int, during tstzrange);
CREATE TABLE accounts_log (LIKE accounts);
CREATE TABLE accounts_past (LIKE accounts);
CREATE FUNCTION log_row() RETURNS trigger SECURITY DEFINER SET search_path = public LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE 'INSERT INTO ' || TG_TABLE_SCHEMA || '.' || TG_TABLE_NAME || '_log SELECT ($1).*' USING NEW;
  EXECUTE format('SELECT count(*) FROM %s', TG_RELID::regclass);
  RETURN NULL;
END$$;
CREATE FUNCTION keep_past() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  past text := TG_ARGV[0];
  shared text[];
BEGIN
  WITH own AS (SELECT attname FROM pg_attribute WHERE attrelid = TG_RELID AND attnum > 0)
  SELECT array_agg(quote_ident(attname)) INTO shared FROM own;
  EXECUTE 'INSERT INTO ' || past || '(' || array_to_string(shared, ',') || ') VALUES ($1.' || array_to_string(shared, ',$1.') || ')' USING OLD;
  RETURN NEW;
END$$;
CREATE TRIGGER log AFTER INSERT ON accounts FOR EACH ROW EXECUTE FUNCTION log_row();
CREATE TRIGGER past BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION keep_past('accounts_past');
CREATE TABLE readings (k int) PARTITION BY LIST (k);
CREATE TABLE readings_1 PARTITION OF readings DEFAULT;
CREATE TRIGGER log AFTER INSERT ON readings FOR EACH ROW EXECUTE FUNCTION log_row();
? plain | INSERT INTO accounts VALUES (1)
? plain | UPDATE accounts SET id = 2
? plain | INSERT INTO readings VALUES (1)
CREATE TABLE "readings; LISTEN x" PARTITION OF readings FOR VALUES IN (2);
? owner | INSERT INTO readings VALUES (1)

-- Partitions by a trigger
CREATE TABLE meters (site int, place text);
CREATE FUNCTION by_site() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN EXECUTE 'INSERT INTO meters_' || NEW.site || ' VALUES ($1.*)' USING NEW; RETURN NULL; END$$;
CREATE TRIGGER route BEFORE INSERT ON meters FOR EACH ROW EXECUTE FUNCTION by_site();
? plain | INSERT INTO meters VALUES (1)
ALTER TABLE meters ALTER site TYPE text;
? owner | INSERT INTO meters VALUES (1)

-- Tenants by a setting
CREATE FUNCTION put_setting(name text, value text) RETURNS void LANGUAGE plpgsql AS $$BEGIN PERFORM set_config('app.' || name, value, true); END$$;
CREATE FUNCTION tenant() RETURNS int STABLE LANGUAGE sql AS $$SELECT nullif(current_setting('app.tenant', true), '')::int$$;
CREATE TABLE notes (tenant int DEFAULT tenant());
CREATE POLICY own ON notes USING (tenant = tenant());
? plain local:app.tenant | SELECT put_setting($1, $2) | tenant | 7
? plain | WITH source AS (SELECT * FROM "public"."notes") SELECT coalesce(json_agg(source), '[]'), current_setting('response.status', true) FROM source
? plain role:visitor local:jwt.claims.id | select set_config(el->>0, el->>1, true) from json_array_elements($1::json) el | [["role","visitor"],["jwt.claims.id",7]]
? listed Plans | select set_config(el->>0, el->>1, true) from json_array_elements($1::json) el | [["timezone","UTC"]]
? owner | select set_config(el->>0, el->>1, true) from json_array_elements($1::json) el | [["seed","0"]]
? owner | select set_config(el->>0, el->>1, true) from json_array_elements($1::json) el | [1]
? owner | select set_config(el->>1, el->>1, true) from json_array_elements($1::json) el | [["a.b","seed"]]

-- Drivers and pools
? plain | -- ping
? plain | select pg_catalog.version(); select current_schema(); show transaction isolation level
? plain | SELECT t.oid, typarray, format_type(t.oid, NULL) FROM pg_type t JOIN pg_namespace n ON typnamespace = n.oid WHERE typname = 'hstore'
? listed | SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;
? listed set:timezone | SELECT set_config('TimeZone', 'UTC', false)
? listed | SET client_min_messages TO warning; SET standard_conforming_strings = on; SET extra_float_digits = 3; SET application_name = 'x'
? listed -Definitions | CREATE OR REPLACE FUNCTION pg_temp.try(OUT made accounts) RETURNS accounts AS $f$ BEGIN INSERT INTO accounts VALUES (1) RETURNING * INTO made; EXCEPTION WHEN unique_violation THEN NULL; END $f$ LANGUAGE plpgsql; SELECT * FROM pg_temp.try(); DROP FUNCTION IF EXISTS pg_temp.try();

-- Extensions
CREATE EXTENSION pgcrypto;
CREATE EXTENSION "uuid-ossp";
CREATE EXTENSION citext;
CREATE EXTENSION hstore;
CREATE EXTENSION ltree;
CREATE EXTENSION pg_trgm;
CREATE EXTENSION btree_gist;
CREATE EXTENSION moddatetime;
CREATE EXTENSION dblink;
CREATE TABLE people (id uuid DEFAULT uuid_generate_v4(), mail citext, more hstore, place ltree, name text, changed timestamp);
CREATE INDEX ON people USING gin (name gin_trgm_ops);
CREATE TRIGGER x BEFORE UPDATE ON people FOR EACH ROW EXECUTE FUNCTION moddatetime(changed);
? plain -RunsCode | SELECT 1 WHERE 1 = 1
? plain | INSERT INTO people (name) VALUES (crypt(gen_random_uuid()::text, gen_salt('bf')))
? plain | UPDATE people SET more = more || 'a=>b' WHERE mail = $1 AND place <@ 'a' AND name % 'x'
CREATE FUNCTION has_at(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT strpos($1, '@') > 0$$;
CREATE DOMAIN address AS text CHECK (has_at(VALUE));
? plain KeepsTypes -KeepsStyle | SELECT 'a'::address
CREATE EXTENSION unaccent;
CREATE FUNCTION bare(text) RETURNS text IMMUTABLE RETURN unaccent('unaccent', $1);
CREATE FUNCTION near(text) RETURNS bool IMMUTABLE RETURN $1 % 'x';
CREATE INDEX ON people (near(name));
? plain | SELECT 1 FROM people WHERE bare(name) = bare('x')
CREATE FUNCTION close_to(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT $1 % 'x'$$;
? listed Plans | SELECT near('y')
? listed Plans | SELECT close_to('y')
? owner | SELECT set_limit(0.5)
? owner Unlistable | SELECT dblink_connect('x')

@ postgis
CREATE EXTENSION postgis;
CREATE TABLE places (shape geometry);
CREATE INDEX ON places USING gist (shape);
? plain -RunsCode | SELECT 1 WHERE 1 = 1
? plain | SELECT ST_AsGeoJSON(ST_Transform(shape, 3857)) FROM places WHERE ST_DWithin(shape, ST_Buffer(ST_MakePoint(1, 2), 1), 3) ORDER BY shape <-> shape
CREATE EXTENSION postgis_raster;
? plain | SELECT ST_Union(shape) FROM places
? owner | SELECT ST_MapAlgebra(NULL::raster, '8BUI', 'setseed(0)')
