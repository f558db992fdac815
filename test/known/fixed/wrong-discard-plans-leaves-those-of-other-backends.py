"""After DISCARD PLANS or DISCARD ALL a client must read a table that is new in its path, whichever backend it gets."""

from rig import SYNC, Bind, Execute, Parse, main, same

SETUP = """
CREATE SCHEMA postgres;
CREATE TABLE public.t AS SELECT 'old' AS a;
CREATE FUNCTION public.f() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT a FROM t); END$$"""


def play(server, endpoint, discard):
    server.sql("DROP TABLE IF EXISTS postgres.t")
    client, other = endpoint.wire(), endpoint.wire()
    client.send(Parse("TABLE t", "s"), SYNC).read()

    def read():
        return client.send(Bind(statement="s"), Execute(), SYNC).read().rows, client.must("SELECT f()")

    for step in ("BEGIN; SELECT 2", "COMMIT") * 3:  # so that two backends have the plans
        other.must(step)
        for _ in range(8):
            read()
    server.sql("CREATE TABLE postgres.t AS SELECT 'new' AS a")
    client.must(discard)
    other.must("BEGIN; SELECT 2")
    answer = read()
    other.must("COMMIT")
    return answer


def case(site):
    server = site.postgres()
    server.sql(SETUP)
    discards = ("DISCARD PLANS", "DISCARD ALL", "DO $$BEGIN DISCARD PLANS; END$$")
    same([play(server, server, sql) for sql in discards], [play(server, site.proxy(server), sql) for sql in discards])


main(case)
