"""Idle clients that have asked for their process IDs outlive a restart of the server.

The operator has vouched for pg_backend_pid. Otherwise the client is pinned, and ends with its backend as a direct one does.
Control: they send SELECT 1.
"""

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (n int)")
    node = site.proxy(server, "--plain-functions", "pg_backend_pid")
    clients = [node.wire() for _ in range(10)]
    for client in clients:
        client.must("SELECT 1" if CONTROL else "SELECT pg_backend_pid()")
    server.stop()
    until(lambda: not node.ready())
    server.start()
    assert until(node.ready)
    failed = [reply for client in clients if not (reply := client.query("INSERT INTO t VALUES (1)")).ok]
    expect(not failed, f"{len(failed)} of 10 idle clients were ended: {failed[:1]}")


main(case)
