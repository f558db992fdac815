"""A node is killed, and replaced by one with an empty disk. PAUSE returns, and afterwards a statement of the killed node commits.

It waited for a direct client's lock, and its client had set client_connection_check_interval to an hour. A second, on a replication connection, is rightly ended.

Who meets it: an ordinary fault.
Control: two ordinary clients with no such setting.
"""

import time

from rig import CONTROL, Query, Refused, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v text)")
    node, holder = site.proxy(server), server.wire()
    clients = {"setting": node.wire(), "replication": node.wire(**{} if CONTROL else {"replication": "database"})}
    if not CONTROL:
        assert clients["setting"].query("SET client_connection_check_interval = '1h'").code in (None, "0A000")
        assert clients["replication"].query("SET client_connection_check_interval = '1h'").code in (None, "0A000")
        for name, startup in ("parameter", {"client_connection_check_interval": "0"}), ("option", {"options": "-e --client-connection-check-interval=1h"}):
            try:
                clients[name] = node.wire(**startup)
            except Refused as refusal:
                assert refusal.args[0].code == "0A000"
    holder.must("SELECT pg_advisory_lock(1)")  # in no transaction, which the pause would wait for too
    for name, client in clients.items():
        client.send(Query(f"INSERT INTO t SELECT '{name}' FROM pg_advisory_xact_lock_shared(1)"))
    until(lambda: server.value("SELECT count(*) FROM pg_locks WHERE NOT granted") == str(len(clients)))
    time.sleep(1.5)
    node.process.kill(), node.process.wait()
    node.env["XDG_STATE_HOME"] = f"{site.dir}/empty"
    node.start().console("PAUSE")
    holder.must("SELECT pg_advisory_unlock(1)")
    late = until(lambda: server.sql("TABLE t"), 2, 0.3)
    expect(not late, f"committed after PAUSE had returned: {server.sql('TABLE t')}")


main(case)
