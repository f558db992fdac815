"""Which role a call leaves in force depends on its argument. The plan of a client that may use a schema must not let in one that may not."""

from rig import main, same

SETUP = """
CREATE ROLE boss;
CREATE ROLE anon;
CREATE ROLE app LOGIN NOINHERIT IN ROLE boss, anon;
CREATE SCHEMA private;
CREATE TABLE private.t AS SELECT 42 AS a;
GRANT SELECT ON private.t TO PUBLIC;
GRANT USAGE ON SCHEMA private TO boss;
CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT a FROM private.t); END$$;
CREATE FUNCTION log_in(id int) RETURNS void LANGUAGE plpgsql AS $$BEGIN IF id = 1 THEN SET LOCAL ROLE boss; ELSE SET LOCAL ROLE anon; END IF; END$$;
CREATE FUNCTION api(id int) RETURNS int LANGUAGE plpgsql AS $$BEGIN PERFORM log_in(id); RETURN f(); END$$;
CREATE TABLE parent (a int PRIMARY KEY);
CREATE TABLE child (a int REFERENCES parent ON UPDATE CASCADE);
INSERT INTO parent VALUES (1);
INSERT INTO child VALUES (1);
GRANT ALL ON parent TO app;
CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM f(); RETURN NEW; END$$;
CREATE TRIGGER fire BEFORE UPDATE ON child FOR EACH ROW EXECUTE FUNCTION fire()"""

# What the allowed client runs, and what the other runs. A cascade runs as the table's owner.
PLAYS = {
    "an earlier call": (["SELECT log_in(1)", "SELECT f()"], ["SELECT log_in(2)", "SELECT f()"]),
    "the same call": (["SELECT api(1)"], ["SELECT api(2)"]),
    "a condition": tuple([f"SELECT set_config('role', 'boss', true) WHERE 1 = {n}", "SELECT f()"] for n in (1, 2)),
    "a cascade": (["UPDATE parent SET a = 3 - a"], ["SELECT f()"]),
}


def succeeds(client, statements):
    return all(client.query(statement).ok for statement in ("BEGIN", *statements, "COMMIT"))


def lets_in(endpoint, allowed, denied):
    a, b = endpoint.wire("app"), endpoint.wire("app")
    return any(succeeds(a, allowed) and succeeds(b, denied) for _ in range(12))


def case(site):
    server = site.postgres()
    server.sql(SETUP)
    direct, proxied = ([name for name, play in PLAYS.items() if lets_in(endpoint, *play)] for endpoint in (server, site.proxy(server)))
    same(direct, proxied, "let in after")


main(case)
