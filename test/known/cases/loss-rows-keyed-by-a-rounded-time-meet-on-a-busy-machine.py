"""Readings are keyed by their device and clock_timestamp() in milliseconds, and are sent 5 ms apart with DO NOTHING. The node passes them through
nearly as far apart. On a machine that is short of processors, more of them than directly still meet in one millisecond, and get INSERT 0 0.
Who meets it: inserts under such a key, if rows of one device come over several connections.
Control: the time has microseconds.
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
    server.sql(f"CREATE TABLE reading (device int, at timestamptz({6 if CONTROL else 3}) DEFAULT clock_timestamp(), value int, PRIMARY KEY (device, at))")
    node = site.proxy(server, "--max-backends", 80)
    dropped(node, 3)  # so that the node has its backends
    direct, proxied = dropped(server, 1), dropped(node, 2)
    counts = f"of {ROWS} readings, {direct} were dropped directly and {proxied} through the node"
    expect(proxied <= 2 * direct + 10, counts)  # a busy machine may make some meet anyway
    return counts


main(case)
