"""A direct client keeps writing an unlogged table, beside a healthy synchronous standby that has a slot. The primary crashes just behind a health check, and the standby is promoted.
No row that waited for the standby is lost, but the node says that it "lacks commits that this node has seen", and serves nobody until the operator sends USE.
The released program has this too, less often: in 2 of 6 runs, against 6 of 6 with the fixes for failovers.

Control: the client writes an ordinary table.
Cause: (inferred) such commits wait for no standby. The WAL writer flushes whole pages, which moves the slot, so takeReading does not excuse them;
 and the standby's log then ends short of the flushed position, at its last whole record.
Shows by chance.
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
