"""100 devices each send a reading every 1.05 s under a unique key (lower(device), second). The table is locked once, for half a second.
Six rounds later, every reading of every device still waited about that long.

Control: the key has the bare device.
"""

import random
import statistics
import threading
import time

from rig import CONTROL, expect, main

INSERT = "INSERT INTO reading (device, value) VALUES ($1, 0) ON CONFLICT DO NOTHING"
DEVICES, ROUNDS, PERIOD = 100, 8, 1.05
STALL = 0.5


def run(server, endpoint, prefix):
    """Each device sends a reading PERIOD after it sent the last, and never sooner. Returns each round's median wait in ms."""
    clients, waits, replies = [endpoint.wire() for _ in range(DEVICES)], [[] for _ in range(ROUNDS)], []
    for i in range(5):
        assert clients[0].execute(INSERT, f"warm-{prefix}{i}").ok
    phases = random.Random(1)

    def device(i, due):
        for turn in waits:
            time.sleep(max(0, due - time.monotonic()))  # the device's own pace
            sent = time.monotonic()
            replies.append(clients[i].execute(INSERT, f"{prefix}{i}"))
            turn.append(time.monotonic() - sent)
            due = sent + PERIOD

    start = time.monotonic() + 0.2
    threads = [threading.Thread(target=device, args=(i, start + phases.random() * PERIOD)) for i in range(DEVICES)]
    for thread in threads:
        thread.start()
    time.sleep(1.5)
    server.sql("BEGIN", "LOCK reading", f"SELECT pg_sleep({STALL})", "COMMIT")
    for thread in threads:
        thread.join()
    assert all(reply.ok for reply in replies)
    for client in clients:
        client.close()
    return [round(statistics.median(turn) * 1000) for turn in waits]


def case(site):
    server = site.postgres(fsync="off")
    device = "device" if CONTROL else "lower(device)"
    server.sql(
        "CREATE TABLE reading (device text, at timestamp DEFAULT now(), value int)", f"CREATE UNIQUE INDEX ON reading ({device}, date_trunc('second', at))"
    )
    direct, proxied = run(server, server, "d"), run(server, site.proxy(server), "p")
    waits = f"median waits by round in ms, with a lock in the second: direct {direct}, through the node {proxied}"
    expect(min(proxied[-3:]) < max(direct[-3:]) + 100, waits)
    return waits


main(case)
