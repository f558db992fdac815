"""As wrong-write-to-a-frozen-primary-commits-after-pause-has-returned, but a TCP relay stands between node and database, which closes both directions when one ends.
PAUSE succeeds after about 20 s and says that it has ended the insert, which commits when the server runs again.

Control: no relay; PAUSE then gives 55000.
Found by a model testing the fixes for pauses.
"""

import os
import signal
import time

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE t (v int)")
    node = site.proxy(server if CONTROL else site.relay(server), "--pause-timeout=1s")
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
    paused = console.query("PAUSE")
    if not paused.ok:
        expect(paused.code == "55000", f"PAUSE gave {paused}")
        send(signal.SIGCONT)
        expect(until(lambda: console.query("PAUSE").ok, 60), "PAUSE still fails once the server runs again")
        console.must("RESUME")
        node.sql("INSERT INTO t SELECT 2")
        return f"PAUSE gave {paused}"
    before = "0"  # a stopped process has committed nothing
    time.sleep(1)
    send(signal.SIGCONT)
    time.sleep(1)
    after = server.value("SELECT count(*) FROM t WHERE v = 1")
    expect(
        before == after,
        f"PAUSE returned with {[notice['M'] for notice in paused.notices]}, and the row committed afterwards; /readyz says: {node.get('/readyz')[1]}",
    )


main(case)
