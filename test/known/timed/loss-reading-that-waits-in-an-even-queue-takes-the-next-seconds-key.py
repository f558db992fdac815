"""Devices report every 1.01 s, in a transaction, ON CONFLICT DO NOTHING under a key of date_trunc('second', now()). For some seconds more clients sleep in
statements than the node has backends, so its queue moves evenly with a wait of a few tenths of a second. There is no fault, and the server is idle.
Directly every reading is stored. Through a node one reading slips into the next second, and the punctual one behind it is skipped. Nobody gets 40001.

Control: 40 clients sleep, so nobody waits for a backend.
Found by a model trying suspected losses.
"""

import subprocess
import time

from rig import CONTROL, HOST, PGBIN, Query, expect, main

SLEEPERS, DEVICES = 40 if CONTROL else 280, 10
REPORT = "BEGIN; INSERT INTO readings (device, value) VALUES ({}, {}) ON CONFLICT DO NOTHING; COMMIT"


def lost(site, server, endpoint):
    server.sql("TRUNCATE readings")
    devices = [endpoint.wire() for _ in range(DEVICES)]
    devices[0].must(REPORT.format(-1, 0))
    script = site.write("sleep.sql", "SELECT pg_sleep(0.1 + random() * 0.2)")
    crowd = site.spawn(
        [f"{PGBIN}/pgbench", "-n", "-f", script, "-c", str(SLEEPERS), "-T", "30", "-h", HOST, "-p", str(endpoint.port), "-U", "postgres", "postgres"],
        stdout=subprocess.DEVNULL,
    )
    time.sleep(6)
    assert crowd.poll() is None, "pgbench has ended"
    start, confirmed = int(time.time()) + 1.8, set()
    for value in range(2):
        time.sleep(max(0, start + 1.01 * value - time.time()))
        for device, client in enumerate(devices):
            client.send(Query(REPORT.format(device, value)))
        for device, client in enumerate(devices):
            if (reply := client.read()).ok:
                confirmed.add((str(device), str(value)))
            else:
                assert reply.code == "40001", reply
                client.must("ROLLBACK")
        crowd.kill()
    return confirmed - set(server.sql("SELECT device, value FROM readings"))


def case(site):
    server = site.postgres(fsync="off", max_connections=450)
    server.sql("CREATE TABLE readings (device int, value int, at timestamptz DEFAULT date_trunc('second', now()), PRIMARY KEY (device, at))")
    assert not lost(site, server, server), "the machine is too busy to keep the pace"
    node = site.proxy(server)
    for _ in range(3):  # a stall of the machine has the readings refused
        missing = lost(site, server, node)
        expect(not missing, f"{len(missing)} of {2 * DEVICES} readings were confirmed and are not stored; directly all are")


main(case)
