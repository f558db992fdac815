"""A client that has set its search_path describes an earlier statement at the start of a block. SET TRANSACTION then gets 25001. Directly it succeeds.

Control: the path is not set.
"""

from rig import CONTROL, SYNC, Describe, Parse, main, same


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE t (n int)")

    def play(endpoint):
        client = endpoint.wire()
        client.must("" if CONTROL else "SET search_path = public")
        client.send(Parse("TABLE t", "kept"), SYNC).read()
        client.must("BEGIN")
        client.send(Describe("S", "kept"), SYNC).read()
        return client.query("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE").code

    same(play(server), play(site.proxy(server)))


main(case)
