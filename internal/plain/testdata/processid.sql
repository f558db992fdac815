CREATE TABLE scratch (pid int, v text);
CREATE TABLE signed (pid int DEFAULT pg_backend_pid(), v text);
CREATE VIEW mine AS SELECT v FROM scratch WHERE pid = pg_backend_pid();
CREATE FUNCTION tag() RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT 'worker ' || pg_backend_pid()$$;
CREATE FUNCTION own_id() RETURNS int LANGUAGE internal AS 'pg_backend_pid';
CREATE FUNCTION others() RETURNS bigint LANGUAGE sql AS $$SELECT count(*) FROM pg_stat_activity WHERE pid <> pg_backend_pid()$$;
CREATE FUNCTION assigned() RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN n = pg_backend_pid(); PERFORM FROM pg_locks; RETURN n; END$$;
CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.pid := pg_backend_pid(); RETURN NEW; END$$;
CREATE TABLE triggered (pid int);
CREATE TRIGGER sign BEFORE INSERT ON triggered FOR EACH ROW EXECUTE FUNCTION sign();
CREATE TABLE guarded (pid int);
ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON guarded USING (pid = pg_backend_pid());
CREATE DOMAIN own_pid AS int CHECK (VALUE = pg_backend_pid());

? KnowsPID | SELECT pg_backend_pid()
? KnowsPID | SELECT * FROM pg_catalog."pg_backend_pid"()
? KnowsPID | SELECT v FROM scratch WHERE pid = pg_backend_pid()
? KnowsPID | INSERT INTO signed (v) VALUES ('a')
? -KnowsPID | SELECT v FROM signed
? KnowsPID | TABLE mine
? KnowsPID | SELECT tag()
? KnowsPID | SELECT own_id()
? KnowsPID | INSERT INTO triggered VALUES (1)
? KnowsPID | TABLE guarded
? KnowsPID | SELECT 1::own_pid
? KnowsPID | DO $$BEGIN EXECUTE 'SELECT pg_backend_pid()'; END$$

-- A monitor only compares the ID, and stores nothing.
? -KnowsPID | SELECT pid FROM pg_stat_activity WHERE pid <> pg_backend_pid()
? -KnowsPID | SELECT ssl FROM pg_stat_ssl WHERE pid=pg_catalog.pg_backend_pid()
? -KnowsPID | SELECT FROM pg_locks WHERE pg_backend_pid() = ANY (pg_blocking_pids(pid))
? -KnowsPID | SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid != pg_backend_pid()
? -KnowsPID | SELECT others()
? KnowsPID | SELECT pg_backend_pid(), count(*) FROM pg_stat_activity WHERE pid <> pg_backend_pid()
? KnowsPID | SELECT assigned()
? KnowsPID | INSERT INTO scratch SELECT pid FROM pg_stat_activity WHERE pid = pg_backend_pid()
? KnowsPID | DELETE FROM scratch WHERE pid = pg_backend_pid() OR pid NOT IN (SELECT pid FROM pg_stat_activity)
