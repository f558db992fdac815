"""A primary and its standby are healthy, and others are writing. A node starts. The standby answers it late, and meanwhile its link to the primary
breaks, once. From then on the node says that the primary lacks rows, and serves nobody until an operator sends USE.

Control: the link does not break.
Found by a model testing faults under load.
"""

import threading
import time

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE t (v text)")
    standby = primary.backup(standby=True).start()
    writer = primary.wire()

    def write():
        while writer.query("INSERT INTO t VALUES ('other')").ok:
            time.sleep(0.01)

    threading.Thread(target=write, daemon=True).start()
    near, far, asked = site.relay(primary), site.relay(standby), threading.Event()
    near.inspect = lambda direction, data: b"pg_current_wal_lsn" not in data or asked.set() or True
    far.up.clear()
    url = f"postgres://postgres@{HOST}:{near.port},{HOST}:{far.port}/postgres?sslmode=disable"
    node = site.proxy(url, wait=False)
    assert asked.wait(30)
    time.sleep(1)
    if not CONTROL:
        near.cut()
    far.up.set()
    expect(until(node.ready, 20), f"20 s after one broken link: {node.get('/readyz')}")
    node.sql("INSERT INTO t VALUES ('mine')")


main(case)
