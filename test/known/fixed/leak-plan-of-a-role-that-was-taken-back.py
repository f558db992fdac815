"""A plan that is made after SET LOCAL ROLE NONE, or a return to an earlier role, must not let another client into a schema."""

from rig import main, same

SETUP = """
CREATE ROLE boss;
CREATE ROLE anon;
CREATE ROLE app LOGIN NOINHERIT IN ROLE boss, anon;
CREATE SCHEMA private;
CREATE TABLE private.t AS SELECT 42 AS a;
GRANT SELECT ON private.t TO PUBLIC;
GRANT USAGE ON SCHEMA private TO app, boss;
CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT a FROM private.t); END$$"""

# The roles that the allowed client takes, and those that the other takes.
PLAYS = ((["NONE"], []), (["boss", "anon", "boss"], ["boss", "anon"]))


def call(client, roles):
    client.must("BEGIN")
    for role in roles:
        client.must(f"SET LOCAL ROLE {role}")
    reply = client.query("SELECT f()")
    client.query("COMMIT")
    return repr(reply.gist)


def play(endpoint, allowed, denied):
    a, b, seen = endpoint.wire("app"), endpoint.wire("app"), set()
    a.must("SET ROLE anon")
    b.must("SET ROLE anon")
    for _ in range(12):
        call(a, allowed)
        seen.add(call(b, denied))
    return seen


def case(site):
    server = site.postgres()
    server.sql(SETUP)
    same([play(server, *roles) for roles in PLAYS], [play(site.proxy(server), *roles) for roles in PLAYS])


main(case)
