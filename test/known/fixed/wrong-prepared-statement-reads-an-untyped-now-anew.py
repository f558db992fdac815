"""A prepared statement has the word 'now' with no type. Directly that is the time of its Parse, and through a node that of each transaction.

Control: the word has a type.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE t (at timestamptz)")

    def play(endpoint):
        client = endpoint.wire()
        client.must(f"PREPARE put AS INSERT INTO t VALUES ('now'{'::timestamptz' if CONTROL else ''}) RETURNING at")
        return client.must("EXECUTE put") == client.must("EXECUTE put")

    same(play(server), play(site.proxy(server)))


main(case)
