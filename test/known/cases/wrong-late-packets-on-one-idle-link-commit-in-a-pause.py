"""A node is killed while a balancer holds back one of its links alone, whose backend is outside a transaction. The server shows nothing
of that node but an idle session, so the next node's PAUSE returns. Then an insert arrives, and is stored.

It was never confirmed. The case first shows that a killed direct client's is stored too, though the server has shown it as idle.
Control: the packets are lost for good.
"""

import threading

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v text)")
    link, held, arrive = site.relay(server), threading.Semaphore(0), threading.Event()
    node = site.proxy(link)
    direct, client = link.wire(), node.wire()
    node.await_merge(lambda: client.must("INSERT INTO t VALUES ('early')"))
    site.defer(arrive.set)

    def inspect(direction, data):
        if direction == "up" and b"belated" in data:
            held.release()
            arrive.wait()
            return not CONTROL or b"directly" in data
        return True

    link.inspect = inspect
    for sender, text in (direct, "belated directly"), (client, "belated"):
        sender.send(Query(f"INSERT INTO t VALUES ('{text}')"))
        assert held.acquire(timeout=60)
    direct.socket.close(), node.process.kill(), node.process.wait()
    paused = site.proxy(server, "--pause-timeout", "1s").wire(database="pgcarpool").query("PAUSE", timeout=60)
    arrive.set()
    assert until(lambda: server.sql("SELECT FROM t WHERE v = 'belated directly'"), 60)
    expect(not paused.ok or not until(lambda: server.sql("SELECT FROM t WHERE v = 'belated'"), 3), "a row was stored after PAUSE had returned")


main(case)
