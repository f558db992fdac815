"""PAUSE ALL NODES returns, the synchronous standby is promoted, and a node that starts then commits rows in the pause.

The order is committed with synchronous_commit = local, and the command returns without a look at any standby. If the standby is away or
behind at that moment, as when it is being restarted for the same maintenance, the successor has every confirmed row but not the order.
The running nodes stay paused, and see that the successor lacks the order, but none writes it again. So each node that starts is open.
The lost order also counts as a lost commit, so the running nodes end all their clients, who have lost nothing.

Control: the standby is stopped just after the order, not just before it.
Found by a model testing the operator's tools.
"""

import time

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE t (v int)")
    standby = primary.backup(standby=True).start()
    primary.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    url = f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable"
    node = site.proxy(url)
    node.sql("INSERT INTO t VALUES (0)")
    primary.await_check()

    if not CONTROL:
        standby.stop()
    order = node.wire(database="pgcarpool").query("PAUSE ALL NODES")
    assert order.ok, order
    if CONTROL:
        standby.stop()
    primary.stop()
    standby.start()
    time.sleep(1)
    standby.promote()
    if not until(lambda: node.count("pgcarpool_primary_generation") == 2, 60):
        raise RuntimeError(f"the node has not followed: {node.get('/readyz')}")
    standby.await_check()

    later = site.proxy(url, wait=False)
    until(lambda: later.count("pgcarpool_primary_generation") == 1)
    time.sleep(1)
    confirmed = later.wire().query("INSERT INTO t VALUES (1)", timeout=3).ok
    expect(not confirmed, f"a later node confirmed a row with no RESUME ALL NODES, while the first says: {node.get('/readyz')[1]}")


main(case)
