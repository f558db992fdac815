"""DEALLOCATE works for a statement with as many parameters as the protocol allows.

Control: one row fewer.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (a int, b int, c int)")
    count = 65532 if CONTROL else 65535
    sql = "INSERT INTO t VALUES " + ",".join(f"(${i},${i + 1},${i + 2})" for i in range(1, count, 3))

    def outcome(endpoint):
        client = endpoint.wire()
        assert client.send(Parse(sql, "bulk"), SYNC).read().ok
        assert client.send(Bind(*range(count), statement="bulk"), Execute(), SYNC).read().ok
        return [client.query(text).gist for text in ("BEGIN", "INSERT INTO t VALUES (1)", "DEALLOCATE bulk", "COMMIT")][2:]

    same(outcome(server), outcome(site.proxy(server)))


main(case)
