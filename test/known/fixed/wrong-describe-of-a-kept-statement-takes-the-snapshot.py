"""A Describe of a statement from an earlier transaction takes the transaction's snapshot, which directly it does not.

Under REPEATABLE READ, a client describes a kept statement, takes LOCK TABLE, and reads. It misses a row that was committed before it had the lock.

Who meets it: contrived: PQdescribePrepared at the start of a transaction.
Control: no Describe.
"""

from rig import CONTROL, SYNC, Describe, Parse, main, same


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE t (n int)")

    def play(endpoint):
        server.sql("DELETE FROM t")
        client = endpoint.wire()
        client.send(Parse("SELECT count(*) FROM t", "kept"), SYNC).read()
        client.must("BEGIN ISOLATION LEVEL REPEATABLE READ")
        if not CONTROL:
            client.send(Describe("S", "kept"), SYNC).read()
        server.sql("INSERT INTO t VALUES (1)")
        client.must("LOCK t")
        return client.must("EXECUTE kept; COMMIT")

    same(play(server), play(site.proxy(server)))


main(case)
