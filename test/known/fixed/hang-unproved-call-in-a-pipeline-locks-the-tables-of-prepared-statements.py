"""A pipeline in autocommit has a client's first call with dynamic SQL, behind another statement. It locks no table of that client's prepared statements.

Control: the call comes first.
"""

from rig import CONTROL, FLUSH, SYNC, Bind, Execute, Parse, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE users (name text); CREATE TABLE reports AS SELECT 'SELECT 2' AS query",
        "CREATE FUNCTION report() RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE (TABLE reports); END'",
    )

    def locks(endpoint):
        client = endpoint.wire()
        client.send(Parse("TABLE users", "names"), SYNC).read()
        for sql in sorted(["SELECT 2", "SELECT report()"], reverse=CONTROL):
            client.send(Parse(sql), Bind(), Execute(), FLUSH).read(upto="C")
        held = server.sql("SELECT mode FROM pg_locks WHERE relation = 'users'::regclass")
        client.send(SYNC).read()
        return held

    same(locks(server), locks(site.proxy(server)))


main(case)
