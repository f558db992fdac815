"""A NULL makes the planner drop a change of role. The client must not then use a plan that was made under that role."""

from rig import main, same

SETUP = """
CREATE ROLE boss;
CREATE ROLE app LOGIN NOINHERIT IN ROLE boss;
CREATE SCHEMA private;
GRANT USAGE ON SCHEMA private TO boss;
CREATE TABLE private.t AS SELECT 42 AS a;
GRANT SELECT ON private.t TO PUBLIC;
CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT a FROM private.t); END$$"""
BECOME = "SELECT set_config('role', 'boss', true) || $1"


def lets_in(endpoint):
    a, b, seen = endpoint.wire("app"), endpoint.wire("app"), False
    for _ in range(12):
        a.must("BEGIN")
        assert a.execute(BECOME, "x").ok and a.query("SELECT f()").ok and a.query("COMMIT").ok
        b.must("BEGIN")
        assert b.execute(BECOME, None).ok
        seen |= b.query("SELECT f()").ok
        b.query("ROLLBACK")
    return seen


def case(site):
    server = site.postgres()
    server.sql(SETUP)
    same(lets_in(server), lets_in(site.proxy(server)), "let in")


main(case)
