"""UPGRADE has ended the older process. Only then does a direct client open a read-only transaction, as pg_dump would.
PAUSE ALL NODES fails with 55000, and names that client as a possible orphan. So it does for one that was open during the upgrade.

Control: no UPGRADE.
Found by a model testing the operator's tools.
"""

import time

from rig import CONTROL, expect, main, until

NODES = "SELECT count(DISTINCT split_part(application_name, ' ', 4)) FROM pg_stat_activity WHERE application_name LIKE 'pgcarpool node %'"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v int)")
    node = site.proxy(server)
    server.await_check()
    report = server.wire()
    report.must("BEGIN; SELECT * FROM t")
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
    expect(answer.ok, f"beside direct transactions that are younger than the node, PAUSE ALL NODES gets {answer}")


main(case)
