"""One client has a function planned with more rights, or in another zone. The other's answers must be those of a backend of its own."""

from rig import main, same

SETUP = """
CREATE ROLE boss;
CREATE ROLE anon;
CREATE ROLE app LOGIN NOINHERIT IN ROLE boss, anon;
CREATE SCHEMA private;
GRANT USAGE ON SCHEMA private TO boss;
CREATE TABLE private.t AS SELECT 42 AS a;
CREATE TABLE log (a int);
GRANT ALL ON private.t, log TO PUBLIC;
CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT a FROM private.t); END$$;
CREATE FUNCTION cutoff() RETURNS numeric LANGUAGE plpgsql AS $$BEGIN RETURN extract(epoch FROM '2020-01-01'::timestamptz); END$$;
CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM f(); RETURN NEW; END$$;
CREATE CONSTRAINT TRIGGER fire AFTER INSERT ON log INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION fire()"""

BOSS, ANON = "BEGIN|SET LOCAL ROLE boss|SELECT f()|END", "BEGIN|SET LOCAL ROLE anon|SELECT f()|END"

# Each client's requests.
PLAYS = {
    "behind a ROLLBACK": (BOSS, "BEGIN|SELECT 1/0|ROLLBACK; SELECT f()"),
    "behind a ROLLBACK TO": (BOSS, "BEGIN|SAVEPOINT s|SELECT 1/0|ROLLBACK TO s; SELECT f()|END"),
    "behind a SET TRANSACTION": (BOSS, "BEGIN|SET LOCAL ROLE anon|SET TRANSACTION READ ONLY; SELECT f()|END"),
    "behind a LOCK": (BOSS, "BEGIN|SET LOCAL ROLE anon|LOCK log IN SHARE MODE; SELECT f()|END"),
    "by a FETCH": ("BEGIN|SET LOCAL ROLE anon|DECLARE c CURSOR FOR SELECT f()|SET LOCAL ROLE boss|FETCH c|END", ANON),
    "by a FETCH in another zone": ("SELECT cutoff()", "BEGIN|DECLARE c CURSOR FOR SELECT cutoff()|SET LOCAL timezone = 'Asia/Tokyo'|FETCH c|END"),
    "by a deferred trigger": ("BEGIN|SET LOCAL ROLE anon|INSERT INTO log VALUES (1)|SET LOCAL ROLE boss|END", ANON),
}


def play(endpoint, requests):
    clients = {text: endpoint.wire("app") for text in requests}
    return {repr([client.query(sql).gist for sql in text.split("|")]) for _ in range(12) for text, client in clients.items()}


def case(site):
    server = site.postgres()
    server.sql(SETUP)
    node = site.proxy(server)
    same([], [name for name, requests in PLAYS.items() if play(server, requests) != play(node, requests)], "wrong answers")


main(case)
