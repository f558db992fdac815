"""RESUME ALL NODES returns success, and a node that was upgraded at the same moment stays paused for good.

The order is written through one node. Another node's process hears it up to half a second later. If UPGRADE comes in between, the new process finds
the RESUME at its first reading, takes it for history, and shows it as obeyed. It then inherits the pause of its predecessor, which resumes a moment later.
All new clients of that node wait 30 s and are refused, until somebody notices /readyz and resumes it by hand.
The same gap needs no race the other way round: a node that was resumed by plain RESUME, as the failed order's hint advises, is paused by its next UPGRADE.

Control: UPGRADE is sent once RESUME ALL NODES has returned.
Found by a model testing the operator's tools.
"""

import time

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v int)")
    first, upgraded = site.proxy(server), site.proxy(server)
    orders = first.wire(database="pgcarpool", timeout=40)
    for attempt in range(4):  # the other node's check may come first
        console = upgraded.wire(database="pgcarpool")
        orders.must("PAUSE ALL NODES")
        time.sleep(attempt * 0.13 % 0.5)
        orders.send(Query("RESUME ALL NODES"))
        if CONTROL:
            resumed = orders.read()
        else:
            until(lambda: "paused false" in str(server.sql("SELECT setconfig FROM pg_db_role_setting")), step=0.002)
        console.must("UPGRADE")
        console.close()
        if not CONTROL:
            resumed = orders.read()
        if resumed.ok and not until(upgraded.ready, 30):
            answer = upgraded.wire().query("INSERT INTO t VALUES (1)", timeout=2)
            expect(answer.ok, f"30 s after RESUME ALL NODES has succeeded, an insert is {answer.end}, and /readyz says: {upgraded.get('/readyz')[1]}")


main(case)
