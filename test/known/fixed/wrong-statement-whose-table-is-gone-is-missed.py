"""The table of a prepared statement is dropped, and `pg_prepared_statements` must still list it.

Control: the table is not dropped.
"""

from rig import CONTROL, SYNC, Parse, main, same

CREATE = "CREATE TABLE IF NOT EXISTS made (n int)"


def case(site):
    server = site.postgres()

    def play(endpoint):
        server.sql(CREATE)
        client = endpoint.wire()
        client.send(Parse("SELECT * FROM made WHERE n = $1", "s"), SYNC).read()
        if not CONTROL:
            server.sql("DROP TABLE made")
        return client.must("SELECT name FROM pg_prepared_statements")

    same(play(server), play(site.proxy(server)))


main(case)
