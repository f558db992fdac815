"""A balancer holds a node's last packets back, and the node is killed. Its backend is idle meanwhile, so the next node's PAUSE returns.
Then the packets arrive, and a row is stored. It was never confirmed, and a killed direct client's is stored too.

Control: the packets are lost for good.
"""

import threading

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v int)")
    link = site.relay(server)
    node = site.proxy(link)
    client, held, arrive = node.wire(), threading.Event(), threading.Event()
    client.must("BEGIN; INSERT INTO t VALUES (1)")
    site.defer(arrive.set)

    def inspect(direction, data):
        if direction == "up" and b"COMMIT" in data:
            held.set()
            arrive.wait()
            return not CONTROL
        return True

    link.inspect, link._break = inspect, lambda *_: None  # the end of the connection comes behind its data
    client.send(Query("COMMIT"))
    assert held.wait(60)
    node.process.kill(), node.process.wait()
    console = site.proxy(server, "--pause-timeout", "1s").wire(database="pgcarpool")
    paused = console.query("PAUSE", timeout=60)
    arrive.set()
    expect(paused.code == "55000" or paused.ok and not until(lambda: server.sql("TABLE t"), 3), f"PAUSE gave {paused}, and then a row was stored")
    del link._break
    link.cut()
    expect(until(lambda: console.query("PAUSE", timeout=60).ok, 60), "PAUSE fails although the links have ended")


main(case)
