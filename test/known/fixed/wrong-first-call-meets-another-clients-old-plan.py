"""A client first calls a function after a table has been made earlier in the path. It must not get the plan that another made before."""

from rig import main, same

SETUP = """
CREATE SCHEMA postgres;
CREATE TABLE public.t AS SELECT 'old' AS a;
CREATE FUNCTION public.other() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN 1; END$$;
CREATE FUNCTION public.f() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT a FROM t); END$$"""


def play(server, endpoint):
    server.sql("DROP TABLE IF EXISTS postgres.t")
    a, b = endpoint.wire(), endpoint.wire()
    b.must("SELECT other()")
    for _ in range(12):
        a.must("SELECT f()")
    server.sql("CREATE TABLE postgres.t AS SELECT 'new' AS a")
    return b.must("SELECT f()")


def case(site):
    server = site.postgres()
    server.sql(SETUP)
    same(play(server, server), play(server, site.proxy(server)))


main(case)
