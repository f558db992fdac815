"""DEALLOCATE ALL as a block's first statement takes its snapshot.

Control: a SELECT in its place.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (n int)")

    def outcome(endpoint):
        server.sql("DELETE FROM t")
        client, other = endpoint.wire(), server.wire()
        client.must("BEGIN ISOLATION LEVEL REPEATABLE READ")
        client.must("SELECT 1 FROM t" if CONTROL else "DEALLOCATE ALL")
        other.must("INSERT INTO t VALUES (1)")
        return client.must("SELECT count(*) FROM t")

    same(outcome(server), outcome(site.proxy(server)))


main(case)
