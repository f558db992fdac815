"""Clients with 240 different sets of settings wait for one locked table, and an insert into another table takes hundreds of milliseconds.

Each set has a queue that polls the table on a flush backend. Control: all have the same settings.
"""

import statistics
import time

from rig import CONTROL, Query, expect, main

CLIENTS = 240


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--max-backends", 24)
    server.sql("CREATE TABLE t (tenant text DEFAULT current_setting('app.tenant'), v int)", "CREATE TABLE other (v int)")
    clients = [node.wire(options=f"-c app.tenant={0 if CONTROL else i}") for i in range(CLIENTS)]
    bystander, migration = node.wire(), server.wire()

    def send_all():
        for client in clients:
            client.send(Query("INSERT INTO t (v) VALUES (1)"))

    def usual_time():
        times = []
        for _ in range(11):
            began = time.monotonic()
            bystander.must("INSERT INTO other VALUES (1)")
            times.append(time.monotonic() - began)
        return statistics.median(times)

    for _ in range(8):
        send_all()
        expect(all(client.read().ok for client in clients), "a valid insert failed")
        time.sleep(0.2)
    before = usual_time()
    migration.must("BEGIN; LOCK t")
    send_all()
    time.sleep(2)
    during = usual_time()
    migration.must("COMMIT")
    expect(during < before + 0.1, f"an insert into another table took {during * 1000:.0f} ms, and {before * 1000:.0f} ms before the lock")


main(case)
