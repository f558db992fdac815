"""A client's change of role has ended, or was bound and never run. It must not then use a plan that was made under that role."""

from rig import SYNC, Bind, Parse, main, same

SETUP = """
CREATE ROLE boss;
CREATE ROLE app LOGIN NOINHERIT IN ROLE boss;
CREATE SCHEMA private;
GRANT USAGE ON SCHEMA private TO boss;
CREATE TABLE private.t AS SELECT 42 AS a;
GRANT SELECT ON private.t TO PUBLIC;
CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT a FROM private.t); END$$"""
BECOME = "SET LOCAL ROLE boss"


def behind_the_commit(client):
    client.execute(BECOME)
    return client.query("COMMIT; SELECT f()")


def only_bound(client):
    client.send(Parse(BECOME), Bind(), SYNC).read()
    return client.query("SELECT f()")


def lets_in(endpoint, play):
    a, b, seen = endpoint.wire("app"), endpoint.wire("app"), False
    for _ in range(12):
        assert all(a.execute(sql).ok for sql in ("BEGIN", BECOME, "SELECT f()", "COMMIT"))
        b.must("BEGIN")
        seen |= play(b).ok
        b.query("ROLLBACK")
    return seen


def case(site):
    server = site.postgres()
    server.sql(SETUP)
    same(*([play.__name__ for play in (behind_the_commit, only_bound) if lets_in(endpoint, play)] for endpoint in (server, site.proxy(server))), "let in")


main(case)
