"""The table of a prepared statement is dropped, and a function no longer finds it in `pg_prepared_statements`.

The node must list it, or refuse the call with 0A000. Control: the table is not dropped.
"""

from rig import CONTROL, SYNC, Parse, main, same

CREATE = "CREATE TABLE IF NOT EXISTS made (n int)"


def case(site):
    server = site.postgres()
    server.sql("CREATE FUNCTION names() RETURNS SETOF text LANGUAGE sql AS 'SELECT name FROM pg_prepared_statements'")

    def play(endpoint):
        server.sql(CREATE)
        client = endpoint.wire()
        client.send(Parse("SELECT * FROM made WHERE n = $1", "s"), SYNC).read()
        if not CONTROL:
            server.sql("DROP TABLE made")
        without = client.query("SELECT names()")
        server.sql(CREATE)
        return without, client.query("SELECT names()")

    (direct, direct_later), (proxied, later) = play(server), play(site.proxy(server))
    same(direct_later.gist, later.gist, "once the table is back")
    if CONTROL or proxied.code != "0A000":
        same(direct.gist, proxied.gist)


main(case)
