"""The proxy's role writes an order to pause by hand, with the highest number that there is. No RESUME ALL NODES can follow that, so the nodes stay paused.

Control: the number is that of tomorrow.
Found by a model reading the code for orders.
"""

import time

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    number = int((time.time() + 86400) * 1e6) if CONTROL else 2**63 - 1
    server.sql(f"ALTER ROLE postgres IN DATABASE template0 SET application_name = 'pgcarpool paused true at {number}'")
    node = site.proxy(server, wait=False)
    assert until(node.taken, 60)
    resumed = node.wire(database="pgcarpool").query("RESUME ALL NODES", timeout=60)
    expect(resumed.ok, f"RESUME ALL NODES gets {resumed}")
    node.sql("CREATE TABLE t ()")


main(case)
