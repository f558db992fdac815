"""An UPGRADE within a paused switchover makes the node refuse the promoted standby for good.

PAUSE; promote; UPGRADE (as for a setting that does not reload); stop the old primary; RESUME. Autovacuum's ANALYZE or a heartbeat ends a transaction
on the old primary meanwhile. The node stays unready: "it was promoted beside the working primary".

Control: no UPGRADE.
"""

import time

from rig import CONTROL, HOST, expect, main, until


def case(site):
    old = site.postgres(autovacuum="off")
    old.sql("CREATE TABLE t AS SELECT 1 v")
    new = old.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable", "--connect-timeout", "2s")
    console = node.wire(database="pgcarpool")
    console.must("PAUSE")
    new.promote()
    time.sleep(3)
    old.sql("ANALYZE t")
    time.sleep(1)
    if not CONTROL:
        console.must("UPGRADE")
    old.stop()
    until(lambda: f"address={HOST}:{new.port}" in node.log(), 3)
    console.must("RESUME")
    expect(until(node.ready, 60), f"after the switchover: {node.get('/readyz')}")


main(case)
