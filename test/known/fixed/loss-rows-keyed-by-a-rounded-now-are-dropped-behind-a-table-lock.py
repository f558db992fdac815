"""Readings are keyed by their device and a time in milliseconds that defaults to now(), and are inserted with DO NOTHING, 5 ms apart. A
migration holds the table for under a second, here with CREATE INDEX. Directly each has the time of its arrival, and none is dropped. Through a
node a few in a hundred may get INSERT 0 0 and no error.

Who meets it: an ordinary operation.
Control: nobody holds the table.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

INSERT = "INSERT INTO reading (device, value) VALUES ($1, $2) ON CONFLICT DO NOTHING"
ROWS, APART = 150, 0.005


def dropped(server, endpoint, device):
    clients, migration = [endpoint.wire() for _ in range(ROWS)], server.wire()
    assert clients[0].execute(INSERT, -device, 0).ok
    migration.must("BEGIN" if CONTROL else "BEGIN; CREATE INDEX ON reading (value)")
    for value, client in enumerate(clients):
        client.send(Parse(INSERT), Bind(device, value), Execute(), SYNC)
        while endpoint is not server and sum("idle" in row for row in endpoint.console("SHOW CLIENTS")) >= ROWS - value and not CONTROL:
            pass  # a busy node would read two rows at once
        time.sleep(APART)  # the device's own pace
    migration.must("COMMIT")
    for client in clients:
        assert client.read().ok
        client.close()
    return ROWS - int(server.value(f"SELECT count(*) FROM reading WHERE device = {device}"))


def case(site):
    server = site.postgres(max_connections=400)
    server.sql("CREATE TABLE reading (device int, at timestamptz(3) DEFAULT now(), value int, PRIMARY KEY (device, at))")
    direct, proxied = dropped(server, server, 1), dropped(server, site.proxy(server), 2)
    counts = f"of {ROWS} readings, {direct} were dropped directly and {proxied} through the node"
    expect(proxied <= direct, counts)
    return counts


main(case)
