"""A direct client keeps writing an unlogged table, beside a synchronous standby that has a slot. The primary crashes just behind a health check.
No row that waited for the standby is lost, but the node refuses that for lacking commits, and serves nobody until the operator sends USE.

Control: the client writes an ordinary table.
Found by a model testing the fixes for failovers.
"""

import threading
import time

from rig import CONTROL, SynchronousPair, expect, main, until


def case(site):
    pair = SynchronousPair(site, fsync="off")
    direct, checked = pair.primary.wire(), threading.Event()
    direct.must(f"CREATE {'' if CONTROL else 'UNLOGGED'} TABLE cache (k int)")

    def write(client, table, gap):
        while client.query(f"INSERT INTO {table} VALUES (1)").ok:
            time.sleep(gap)

    pair.primary.await_check()
    threading.Thread(target=write, args=(direct, "cache", 0.0005), daemon=True).start()
    time.sleep(1.5)
    pair.link.inspect = lambda direction, data: (b"pg_xact_status" in data and checked.set()) or True
    checked.wait(2)
    time.sleep(0.01)
    pair.primary.stop("immediate")
    pair.link.cut()
    pair.standby.promote()
    until(lambda: pair.standby.port in pair.node.taken() or "lacks commits" in pair.node.get("/readyz")[1], 30)
    expect(until(lambda: pair.standby.port in pair.node.taken(), 3), pair.node.get("/readyz")[1])


main(case)
