"""Readings are keyed by their device and a time in milliseconds that defaults to clock_timestamp(), and are inserted with DO NOTHING.
They are sent 5 ms apart, so directly each has a time of its own. Through a node those that have waited together meet in one time, and some
are dropped with INSERT 0 0 and no error.

Who meets it: plain use, whenever rows wait for each other in a node. commit_delay stands for a slow disk or standby here; at 2 to 5 ms up
to 10 rows in 100 were lost. The key must be rounded, and rows of one device must come over several connections.
Control: merging is disabled at the console.
Shows by chance.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

INSERT = "INSERT INTO reading (device, value) VALUES ($1, $2) ON CONFLICT DO NOTHING"
ROWS, APART = 200, 0.005


def dropped(endpoint, device):
    clients = [endpoint.wire() for _ in range(ROWS)]
    assert clients[0].execute(INSERT, -device, 0).ok
    for value, client in enumerate(clients):
        client.send(Parse(INSERT), Bind(device, value), Execute(), SYNC)
        time.sleep(APART)  # the device's own pace
    replies = [client.read() for client in clients]
    assert all(reply.ok for reply in replies), replies
    for client in clients:
        client.close()
    return sum(reply.tags == ["INSERT 0 0"] for reply in replies)


def case(site):
    server = site.postgres(commit_delay=100000, commit_siblings=0, max_connections=400)
    server.sql("CREATE TABLE reading (device int, at timestamptz(3) DEFAULT clock_timestamp(), value int, PRIMARY KEY (device, at))")
    node = site.proxy(server, "--max-backends", 80)
    if CONTROL:
        node.console("DISABLE MERGING")
    dropped(node, 3)  # so that the node has its backends
    direct, proxied = dropped(server, 1), dropped(node, 2)
    counts = f"of {ROWS} readings, {direct} were dropped directly and {proxied} through the node"
    expect(proxied <= 2 * direct + 10, counts)  # a busy machine may make some meet anyway
    return counts


main(case)
