"""A node is starting. Its own connection has read that there is no order, and stalls before it has shown the node, as when a packet is lost or that server
process gets no CPU. The node serves clients on its other connections. PAUSE ALL NODES returns meanwhile, and their rows go on committing.

Control: the stall ends before the order.
Found by a model trying suspected losses.
"""

import threading
import time

from rig import CONTROL, Refused, expect, main, until


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE t (n int)")
    first, link, stalled, goes_on = site.proxy(server), site.relay(server), threading.Event(), threading.Event()
    time.sleep(2)

    def inspect(direction, data):
        if direction == "up" and b"set_config('application_name'" in data and b"pgcarpool node " in data and not stalled.is_set():
            stalled.set()
            goes_on.wait()
        return True

    link.inspect = inspect
    late = site.proxy(link, wait=False)
    assert stalled.wait(60)
    if CONTROL:
        goes_on.set()
    try:
        client = late.wire()
        client.must("INSERT INTO t VALUES (0)")
    except Refused:
        goes_on.set()
        assert not CONTROL and until(late.ready, 30), "the node does not serve, even without the stall"
        return "the node served nobody before it had shown itself"
    console = first.wire(database="pgcarpool", timeout=40)
    if (order := console.query("PAUSE ALL NODES")).code == "55000" and not CONTROL:  # it must succeed once the stall has ended
        goes_on.set()
        order = console.query("PAUSE ALL NODES")
    assert order.ok, order
    reply = client.query("INSERT INTO t VALUES (1)", timeout=2)
    expect(not server.sql("SELECT FROM t WHERE n = 1"), f"a row was committed after PAUSE ALL NODES had returned: {reply}")


main(case)
