-- What plans hold, and which statements are bare.
CREATE TYPE mood AS ENUM ('glad', 'sad');
CREATE TABLE account (id bigint PRIMARY KEY, name varchar(40), note text, balance numeric, seen timestamptz, count int);
CREATE TABLE purchase (id int PRIMARY KEY, account bigint, quantity int, mood mood, day date);
CREATE TABLE secret (id int); CREATE POLICY own ON secret USING (id = 1);
CREATE VIEW shown AS SELECT id FROM account;
CREATE TABLE stamped (id int, at timestamptz); CREATE TABLE rounded (id int, at timestamptz(0)); CREATE TABLE late (id int, at date);
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := now(); RETURN NEW; END;';
CREATE TRIGGER touch BEFORE UPDATE ON stamped FOR EACH ROW EXECUTE FUNCTION touch();
CREATE TRIGGER touch BEFORE UPDATE ON rounded FOR EACH ROW EXECUTE FUNCTION touch();
CREATE CONSTRAINT TRIGGER touch AFTER UPDATE ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION touch();
CREATE FUNCTION quiet(a int, b int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN a; END';
CREATE FUNCTION loud() RETURNS int LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE 'n'; RETURN 1; END$$;
CREATE FUNCTION defined() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION reordered() RETURNS int SET search_path = public, pg_catalog LANGUAGE sql AS 'SELECT 1';
CREATE COLLATION own FROM "C";
CREATE DOMAIN word AS text; CREATE TABLE worded (id int, word word);

? bare searches | SELECT "account".* FROM "account" WHERE "account"."id" = $1 ORDER BY "account"."id" DESC LIMIT $2
? bare -searches | SELECT "public"."account"."id" AS n FROM "public"."account" WHERE name = $1 AND NOT note LIKE 'a%' ORDER BY n;
? bare | SELECT a.name, count(*), sum(p.quantity) FROM account a JOIN purchase p ON p.account = a.id WHERE p.id IN ($1, 2) GROUP BY a.name
? bare | SELECT id FROM purchase WHERE id = ANY ($1::int[]) AND day BETWEEN $2 AND now() AND EXISTS (SELECT 1 FROM account a WHERE a.id = purchase.account) FOR UPDATE SKIP LOCKED
? bare | UPDATE account SET count = count + $1, balance = 0, name = 'x', seen = CURRENT_TIMESTAMP WHERE id = $2 RETURNING *
? bare enums | INSERT INTO purchase VALUES ($1, 2, DEFAULT, $2, NULL) ON CONFLICT (id) DO UPDATE SET quantity = excluded.quantity
? bare | DELETE FROM purchase p WHERE p.id = -1
? bare | SELECT set_config('role', $1, true), set_config('request.claims', $2, true) | a | b

-- A new cast, function or label could change each of these.
? covered -bare | UPDATE account SET note = 7
? covered -bare | INSERT INTO account (id, note) VALUES (1, 2)
? covered -bare | SELECT note || id FROM account
? covered -bare | SELECT id::text FROM account
? covered -bare | SELECT id FROM account WHERE balance > 0
? covered -bare | SELECT id FROM account WHERE note = NULL
? covered -bare | SELECT id FROM account WHERE seen > '2020-01-01'
? covered -bare | SELECT p.count FROM purchase p
? covered -bare | SELECT p.count FROM purchase p JOIN account a ON true GROUP BY p.id
? covered -bare types | SELECT lower(name) FROM account
? covered -bare | SELECT x FROM (SELECT 1) s (x)
? covered -bare | SELECT id FROM account a (note, id)
? covered -bare enums | UPDATE purchase SET mood = 'sad'
? covered -bare types enums | SELECT 'sad'::mood
? covered -bare secured | SELECT id FROM secret
? covered -bare actor | SELECT id FROM shown

? bare RunsCode -code | UPDATE stamped SET id = $1
? covered code undoable -bare | UPDATE rounded SET id = $1
? covered code | WITH a AS (UPDATE stamped SET id = 1) UPDATE rounded SET id = 1
? covered code -undoable | UPDATE late SET id = 1
? covered code undoable -types | SELECT quiet(1, 2)
? covered -undoable | SELECT loud()
? covered actor | SELECT defined()

? -covered | SELECT reordered()
? -covered | SELECT note COLLATE own FROM account
? -covered | SELECT to_tsvector('english', note) FROM account
? -covered | SELECT 'app'::regrole
? -covered | SELECT set_config('role', 'other', true), quiet(1, 2)
? -covered | SELECT pg_advisory_lock(1)
? -covered | INSERT INTO worded (id) VALUES ($1)
? -covered | SELECT '{x}'::word[]

-- Only listed types and calls are covered, wherever they stand.
CREATE VIEW searched AS SELECT to_tsquery('english', 'cats');
CREATE TABLE indexed (id int, body text, words tsvector GENERATED ALWAYS AS (to_tsvector('english', coalesce(body, '') || ' ')) STORED);
CREATE INDEX ON indexed USING gin (to_tsvector('english', body));
CREATE TABLE tagged (id int, words tsvector DEFAULT to_tsvector('english', 'cats'));
CREATE TYPE owned AS (by regrole); CREATE TYPE owners AS RANGE (subtype = regrole, subtype_opclass = oid_ops);
CREATE TABLE granted (id int, rights aclitem[]);
CREATE TABLE shapes (id serial, path path, price money, page xml);
? -covered | SELECT * FROM searched
? bare | INSERT INTO indexed (id, body) VALUES ($1, $2)
? -covered | INSERT INTO tagged (id) VALUES ($1)
? -covered | SELECT '(app)'::owned
? -covered | SELECT '[app,app]'::owners
? -covered | SELECT id FROM granted
? -covered | SELECT '{account}'::regclass[]
? -covered | SELECT '{app}'::_regrole
? -covered | SELECT pg_partition_root('account')
? -covered | SELECT pg_typeof(id) IN ('int4', 'word') FROM account
? -covered | SELECT 1 FROM pg_type WHERE typinput IN ('int4in', 'touch')
? covered | INSERT INTO shapes (path, price, page) VALUES ('((0,0),(1,1))'::path, '1'::money, '<a/>'::xml)
? covered | SELECT nextval('shapes_id_seq')

-- A role's attributes or groups decide whether it reaches these.
CREATE TABLE closed (id int); ALTER TABLE closed ENABLE ROW LEVEL SECURITY;
CREATE SCHEMA private; CREATE TABLE private.hidden (id int);
? covered -bare secured | SELECT id FROM closed
? covered -bare secured | SELECT id FROM private.hidden

-- A compiled caller keeps which variables take a procedure's outputs.
CREATE PROCEDURE price(INOUT total int) LANGUAGE plpgsql AS 'BEGIN total := 1; END';
CREATE FUNCTION priced() RETURNS int LANGUAGE plpgsql AS 'DECLARE n int; BEGIN CALL price(n); RETURN n; END';
? KeepsTypes -KeepsPath | SELECT priced()
CREATE PROCEDURE private.price(INOUT cost int) LANGUAGE plpgsql AS 'BEGIN cost := 2; END';
? KeepsTypes KeepsPath | SELECT priced()

-- A backend keeps the result of an IMMUTABLE call in a domain's check, unless that is sure to be given the value.
CREATE FUNCTION setting(name text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN current_setting(name); END';
CREATE FUNCTION matches(v text, name text) RETURNS bool STABLE LANGUAGE sql AS 'SELECT v = public.setting(name)';
CREATE FUNCTION usual(v text, own text DEFAULT setting('app.tenant')) RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN v = own; END';
CREATE OPERATOR !! (rightarg = text, function = setting);
CREATE DOMAIN helped AS text CHECK (matches(VALUE, 'app.tenant'));
CREATE DOMAIN by_name AS text CHECK (VALUE = setting(name => 'app.tenant'));
CREATE DOMAIN operated AS text CHECK (VALUE = !! 'app.tenant'::text);
CREATE DOMAIN coalesced AS text CHECK (VALUE = setting(coalesce('app.tenant', VALUE)));
CREATE DOMAIN defaulted AS text CHECK (usual(VALUE));
CREATE DOMAIN moving AS text CHECK (setting('app.' || lower(VALUE)) <> '');
? Compiles | SELECT 'a'::helped
? Compiles | SELECT 'a'::by_name
? Compiles | SELECT 'a'::operated
? Compiles | SELECT 'a'::coalesced
? Compiles | SELECT 'a'::defaulted
? -Compiles | SELECT 'a'::moving

-- And the text of a constant float or bytea in an inlined body.
CREATE TABLE labelled (k int, t text);
CREATE FUNCTION label(k int, t text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT k::text || lower(substr(btrim(t), 1, length(t) - 1))';
CREATE INDEX ON labelled (label(k, t));
? -KeepsStyle | INSERT INTO labelled VALUES (1)
CREATE OR REPLACE FUNCTION label(k int, t text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT t || (1 / 3::real)::text';
? KeepsStyle | INSERT INTO labelled VALUES (1)
CREATE OR REPLACE FUNCTION label(k int, t text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT t || CAST(1 / CAST(3 AS double precision) AS text)';
? KeepsStyle | INSERT INTO labelled VALUES (1)
CREATE OR REPLACE FUNCTION label(k int, t text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT t || sqrt(2)::text';
? KeepsStyle | INSERT INTO labelled VALUES (1)
CREATE OR REPLACE FUNCTION label(k int, t text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT t || (3 ^ -1)::text';
? KeepsStyle | INSERT INTO labelled VALUES (1)
CREATE OR REPLACE FUNCTION label(k int, t text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT t || int4send(7)::text';
? KeepsStyle | INSERT INTO labelled VALUES (1)

-- And a text search for constant words in a domain's check.
CREATE DOMAIN stem AS text CHECK (VALUE = ANY (tsvector_to_array(to_tsvector('english', 'cats'))));
CREATE DOMAIN searchable AS text CHECK (length(to_tsvector('english', VALUE)) > 0);
? KeepsPath | SELECT 'cat'::stem
? -KeepsPath | SELECT 'cat'::searchable
