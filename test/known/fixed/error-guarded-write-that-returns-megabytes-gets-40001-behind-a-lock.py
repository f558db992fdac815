"""A valid `UPDATE .. SET at = now() WHERE k = 1 AND at < now() RETURNING doc` waits for another transaction's row lock. Its doc has 5 MB.
When the lock is free it gets 40001 and is not stored. Directly it succeeds.

Control: the doc has 1 KB.
Found by a model fixing the same for smaller results.
"""

from rig import CONTROL, Query, main, same, until

UPDATE = "UPDATE t SET n = n + 1, at = now() WHERE k = %d AND at < now() RETURNING doc"


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE TABLE t (k int PRIMARY KEY, n int, at timestamptz, doc text)",
        f"INSERT INTO t VALUES (1, 0, now(), repeat('x', {1000 if CONTROL else 5_000_000})), (2, 0, now(), '')",
    )

    def play(endpoint):
        client, holder = endpoint.wire(), server.wire()
        for _ in range(5):
            client.query(UPDATE % 2)
        holder.must("BEGIN; UPDATE t SET n = 0 WHERE k = 1")
        client.send(Query(UPDATE % 1))
        assert until(lambda: server.sql("SELECT 1 FROM pg_locks WHERE NOT granted AND waitstart < now() - interval '0.6 s'"))
        holder.must("COMMIT")
        reply = client.read()
        return reply.code, reply.tags, server.value("SELECT n FROM t WHERE k = 1")

    same(play(server), play(site.proxy(server)), "error, tag and stored count")


main(case)
