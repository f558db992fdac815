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
