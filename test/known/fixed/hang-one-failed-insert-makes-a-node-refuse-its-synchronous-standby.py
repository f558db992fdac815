"""A node refuses its promoted synchronous standby for good, because one insert failed on the old primary after the promotion.

The only synchronous standby is promoted, as by a manager that has lost sight of the primary. From then on the primary can confirm nothing.
A few seconds later a client's duplicate key is refused there, and then the primary is fenced. The standby has every confirmed row, but the node takes it
for a drill's, and serves nobody until someone restarts it or edits upstream. Under a load with any bad rows, that is each failover whose fence comes late.

Control: no insert fails.
"""

import time

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE t (v int PRIMARY KEY)")
    standby = primary.backup(standby=True).start()
    primary.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable", "--connect-timeout", "2s")
    client = node.wire()
    client.must("INSERT INTO t VALUES (1)")
    node.console("PAUSE"), node.console("RESUME")
    standby.promote()
    time.sleep(4)  # more than fenceDelay
    if not CONTROL:
        client.query("INSERT INTO t VALUES (1)")
    node.console("PAUSE"), node.console("RESUME")  # so the node has seen that
    primary.stop("immediate")
    expect(until(lambda: "generation=2" in node.log(), 60), f"after the fence: {node.get('/readyz')[1]}")


main(case)
