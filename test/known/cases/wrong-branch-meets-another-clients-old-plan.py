"""A client has called a function, but not reached its query, when a table is made earlier in the path. It must read the new table."""

from rig import main, same

SETUP = """
CREATE SCHEMA postgres;
CREATE TABLE public.t AS SELECT 'old' AS a;
CREATE FUNCTION public.f(reads bool) RETURNS text LANGUAGE plpgsql AS $$BEGIN IF reads THEN RETURN (SELECT a FROM t); END IF; RETURN ''; END$$"""


def play(server, endpoint):
    server.sql("DROP TABLE IF EXISTS postgres.t")
    a, b = endpoint.wire(), endpoint.wire()
    b.must("SELECT f(false)")
    for _ in range(12):
        a.must("SELECT f(true)")
    server.sql("CREATE TABLE postgres.t AS SELECT 'new' AS a")
    return b.must("SELECT f(true)")


def case(site):
    server = site.postgres()
    server.sql(SETUP)
    same(play(server, server), play(server, site.proxy(server)))


main(case)
