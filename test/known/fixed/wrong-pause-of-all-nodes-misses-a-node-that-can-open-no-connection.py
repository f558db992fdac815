"""A node can open no new connection, while its open ones work, as when a balancer drains the server. Its own backend is closed, so it reads no order.
PAUSE ALL NODES succeeds, and that node goes on committing without end.

Control: the balancer takes new connections.
Found by a model testing a balancer in front of the server.
"""

import time

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE ROLE proxy LOGIN SUPERUSER", "CREATE ROLE app LOGIN", "CREATE TABLE ledger (entry text)", "GRANT ALL ON ledger TO app")
    balancer = site.relay(server)
    first, second = site.proxy(server.url("proxy")), site.proxy(balancer.url("proxy"))
    client = second.wire("app")
    second.await_merge(lambda: client.must("INSERT INTO ledger VALUES ('before')"))
    if not CONTROL:
        balancer.target = site.port()  # nobody listens there, so it closes new connections
    server.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'proxy'")
    assert CONTROL or until(lambda: not second.ready())
    time.sleep(2)
    assert until(first.ready)
    paused = first.wire("proxy", "pgcarpool").query("PAUSE ALL NODES", timeout=40)
    for _ in range(15):
        if not client.query("INSERT INTO ledger VALUES ('in the pause')", timeout=2).ok:
            break
        time.sleep(0.2)
    stored = server.value("SELECT count(*) FROM ledger WHERE entry = 'in the pause'")
    expect(not paused.ok or stored == "0", f"PAUSE ALL NODES has succeeded, and the other node has stored {stored} rows since")
    return str(paused)


main(case)
