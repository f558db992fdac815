"""For a minute after any process has left cleanly, PAUSE ALL NODES fails with 55000 behind any direct transaction, however new.

Here UPGRADE has ended the older process, which had no client and said farewell. Only then does a direct client open a read-only
transaction, as pg_dump or a report would. PAUSE ALL NODES fails, names that client as a possible orphan, and leaves all nodes paused.
From then on each further PAUSE fails too, until that transaction ends. Another node's clean drain (SIGTERM) does the same.

Who meets it: whoever upgrades or restarts the nodes, and then pauses them for the database's own maintenance, beside a backup.
Control: no UPGRADE.
Cause: `Give` in internal/upstream/orders/orders.go calls SuspectOrphans if `PeerHasLeft` (share/peers.go), which counts every name that has gone from
the census in the last minute, also after a farewell or a drain. The suspicion dates from the order, not from the departure, so all that is open then counts.
Shows by chance.
Found by a model testing the operator's tools.
"""

import time

from rig import CONTROL, expect, main, until

NODES = "SELECT count(DISTINCT split_part(application_name, ' ', 4)) FROM pg_stat_activity WHERE application_name LIKE 'pgcarpool node %'"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v int)")
    node = site.proxy(server)
    if not CONTROL:
        older = node.wire()  # so that the new process sees the older one before it leaves
        node.console("UPGRADE")
        assert until(lambda: server.value(NODES) == "2")
        time.sleep(1.5)  # a census
        older.close()
        assert until(lambda: len(node.console("SHOW VERSION")) == 1 and server.value(NODES) == "1")
    time.sleep(3)  # twice orphan-wait
    node.console("PAUSE; RESUME")  # so nothing is suspect by now

    dump = server.wire()
    dump.must("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; SELECT * FROM t")
    answer = node.wire(database="pgcarpool").query("PAUSE ALL NODES", timeout=40)
    expect(answer.ok, f"beside a direct transaction that is younger than every process, PAUSE ALL NODES gets {answer}")


main(case)
