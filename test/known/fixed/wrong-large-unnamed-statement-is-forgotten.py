"""A client parses an unnamed insert of 300 KB once, and binds it in three requests. All succeed.

Control: the statement has 3 KB.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (k int, v text)")
    rows = ", ".join(f"($1, '{'x' * 90}')" for _ in range(30 if CONTROL else 3000))

    def replies(endpoint):
        client = endpoint.wire()
        client.send(Parse(f"INSERT INTO t VALUES {rows}"), SYNC).read()
        return [client.send(Bind(k), Execute(), SYNC).read().gist for k in (1, 2, 3)]

    same(replies(server), replies(site.proxy(server)))


main(case)
