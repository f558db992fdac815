"""A change of role was bound and never run. A FunctionCall must not then use a plan that was made under that role."""

import struct

from rig import SYNC, Bind, Parse, main, message, same

SETUP = """
CREATE ROLE boss;
CREATE ROLE app LOGIN NOINHERIT IN ROLE boss;
CREATE SCHEMA private;
GRANT USAGE ON SCHEMA private TO boss;
CREATE TABLE private.t AS SELECT 42 AS a;
GRANT SELECT ON private.t TO PUBLIC;
CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT a FROM private.t); END$$"""
BECOME = "SET LOCAL ROLE boss"


def lets_in(endpoint):
    call = message("F", struct.pack("!IHHH", int(endpoint.value("SELECT 'f'::regproc::oid")), 0, 0, 0))
    a, b, seen = endpoint.wire("app"), endpoint.wire("app"), False
    for _ in range(12):
        assert all(a.execute(sql).ok for sql in ("BEGIN", BECOME, "SELECT f()", "COMMIT"))
        b.must("BEGIN")
        b.send(Parse(BECOME), Bind(), SYNC).read()
        seen |= b.send(call).read().ok
        b.query("ROLLBACK")
    return seen


def case(site):
    server = site.postgres()
    server.sql(SETUP)
    same(lets_in(server), lets_in(site.proxy(server)), "let in")


main(case)
