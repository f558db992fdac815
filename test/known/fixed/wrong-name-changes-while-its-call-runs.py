"""A table is made earlier in the path while a call waits for a lock. The call then reaches its query for the first time, and must read the new table."""

from rig import Query, main, same, until

SETUP = """
CREATE SCHEMA postgres;
CREATE TABLE public.t AS SELECT 'old' AS a;
CREATE FUNCTION public.f(reads bool) RETURNS text LANGUAGE plpgsql AS
$$BEGIN PERFORM pg_advisory_xact_lock(1); IF reads THEN RETURN (SELECT a FROM t); END IF; RETURN ''; END$$"""


def play(server, endpoint):
    server.sql("DROP TABLE IF EXISTS postgres.t")
    a, b, migration = endpoint.wire(), endpoint.wire(), server.wire()
    b.must("SELECT f(false)")
    for _ in range(12):
        a.must("SELECT f(true)")
        b.must("SELECT f(false)")
    migration.must("BEGIN; SELECT pg_advisory_xact_lock(1)")
    b.send(Query("SELECT f(true)"))
    until(lambda: server.sql("SELECT 1 FROM pg_locks WHERE NOT granted"))
    migration.must("CREATE TABLE postgres.t AS SELECT 'new' AS a; COMMIT")
    return b.read().gist


def case(site):
    server = site.postgres()
    server.sql(SETUP)
    same(play(server, server), play(server, site.proxy(server)))


main(case)
