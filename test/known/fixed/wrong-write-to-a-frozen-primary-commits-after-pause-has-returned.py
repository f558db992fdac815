"""PAUSE returns success, and says that it has ended a client's insert, which then commits in the pause.

The primary's processes stall, as under a hung disk or a frozen container, just as an insert is sent. The operator pauses the node. After a while the
node presumes that the server has ended that backend, since its link has been closed for longer than the silence limit. But a stalled process notices nothing,
and the insert is already in its socket. When the server runs again the row commits, with the node still paused. The client was told 08007.

Control: the server runs again before PAUSE has given up on it.
Found by a model testing the operator's tools.
"""

import os
import signal
import threading
import time

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE t (v int)")
    node = site.proxy(server, "--pause-timeout=1s", "--session-silence=3s")
    client, console = node.wire(), node.wire(database="pgcarpool", timeout=120)
    for _ in range(3):
        client.must("INSERT INTO t SELECT 0")

    with open(f"{server.data}/postmaster.pid") as file:
        postmaster = int(file.readline())
    with open(f"/proc/{postmaster}/task/{postmaster}/children") as file:
        processes = [postmaster, *map(int, file.read().split())]

    def send(number):
        for pid in processes:
            if os.path.exists(f"/proc/{pid}"):
                os.kill(pid, number)

    site.defer(lambda: send(signal.SIGCONT))
    send(signal.SIGSTOP)
    client.send(Query("INSERT INTO t SELECT 1"))
    time.sleep(0.5)
    if CONTROL:
        threading.Timer(3, send, [signal.SIGCONT]).start()
    paused = console.query("PAUSE")
    if not paused.ok:
        expect(paused.code == "55000", f"PAUSE gave {paused}")
        send(signal.SIGCONT)
        expect(until(lambda: console.query("PAUSE").ok, 60), "PAUSE still fails once the server runs again")
        console.must("RESUME")
        node.sql("INSERT INTO t SELECT 2")
        return f"PAUSE gave {paused}"
    before = server.value("SELECT count(*) FROM t WHERE v = 1") if CONTROL else "0"  # a stopped process has committed nothing
    time.sleep(1)
    send(signal.SIGCONT)
    time.sleep(1)
    after = server.value("SELECT count(*) FROM t WHERE v = 1")
    expect(
        before == after,
        f"PAUSE returned with {[notice['M'] for notice in paused.notices]}, and the row committed afterwards; /readyz says: {node.get('/readyz')[1]}",
    )


main(case)
