"""A Parse runs the check of a domain in an array literal. That must not use a plan that was made under another client's role."""

from rig import SYNC, Bind, Execute, Parse, main, same

SETUP = """
CREATE ROLE boss;
CREATE ROLE app LOGIN NOINHERIT IN ROLE boss;
CREATE SCHEMA private;
GRANT USAGE ON SCHEMA private TO boss;
CREATE TABLE private.t AS SELECT 42 AS a;
GRANT SELECT ON private.t TO PUBLIC;
CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT a FROM private.t); END$$;
CREATE DOMAIN d AS int CHECK (VALUE <= f())"""
TEXT = "SELECT '{1}'::d[]"
PLAYS = {"alone": (Parse(TEXT), SYNC), "executed": (Parse(TEXT), Bind(), Execute(), SYNC)}


def lets_in(endpoint, whose, play, opening):
    a, b, seen = endpoint.wire("app"), endpoint.wire("app"), False
    if whose == "session":
        a.must("SET ROLE boss")
    for _ in range(12):
        for sql in ("BEGIN", "SET LOCAL ROLE boss", "SELECT f()", "COMMIT") if whose == "local" else ("SELECT f()",):
            a.must(sql)
        for sql in opening:
            b.must(sql)
        seen |= b.send(*PLAYS[play]).read().ok
        b.query("ROLLBACK")
    return seen


def ways_in(endpoint):
    ways = [(whose, play, opening) for whose in ("local", "session") for play in PLAYS for opening in ((), ("BEGIN", "SELECT 1"))]
    return [way for way in ways if lets_in(endpoint, *way)]


def case(site):
    server = site.postgres()
    server.sql(SETUP)
    same(ways_in(server), ways_in(site.proxy(server)), "let in")


main(case)
