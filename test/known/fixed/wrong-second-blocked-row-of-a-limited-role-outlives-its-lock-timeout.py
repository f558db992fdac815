"""Two clients of a role with a CONNECTION LIMIT of 5 update two locked rows. The second fails at its lock_timeout.

Control: no limit.
"""

from rig import CONTROL, Query, main, same, until


def case(site):
    server = site.postgres()
    server.sql(
        f"CREATE ROLE app LOGIN CONNECTION LIMIT {-1 if CONTROL else 5}",
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)",
        "GRANT ALL ON t TO app",
    )
    node = site.proxy(server)

    def run(target):
        holder, first, second = server.wire(), target.wire("app"), target.wire("app")
        second.must("SET lock_timeout = '500ms'")
        second.must("UPDATE t SET n = n + 1 WHERE id = 3")
        holder.must("BEGIN; SELECT FROM t FOR UPDATE")
        first.send(Query("UPDATE t SET n = n + 1 WHERE id = 1"))
        assert until(lambda: server.sql("SELECT FROM pg_locks WHERE NOT granted AND waitstart < now() - interval '0.6 s'"))
        early = second.query("UPDATE t SET n = n + 1 WHERE id = 2", 6)
        holder.must("ROLLBACK")
        reply = second.read() if early.end == "silent" else early
        first.read(), first.close(), second.close()
        return reply.gist

    same(run(server), run(node), "an update with a lock_timeout of 0.5 s, behind a lock of 6 s")


main(case)
