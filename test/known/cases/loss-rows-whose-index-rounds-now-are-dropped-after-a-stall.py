"""Readings have a time that defaults to now(), and a unique index on their device and date_trunc('milliseconds', at). They are sent 5 ms apart with
DO NOTHING, while the synchronous standby stalls for a second. Directly none is dropped. Through a node a quarter or so get INSERT 0 0 and no error.

Who meets it: an ordinary fault.
Control: the standby does not stall, and each reading is answered before the next is sent.
Shows by chance.
"""

import os
import signal
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, until

INSERT = "INSERT INTO reading (device, value) VALUES ($1, $2) ON CONFLICT DO NOTHING"
ROWS, APART = 200, 0.005


def dropped(server, endpoint, receiver, device):
    clients, replies = [endpoint.wire() for _ in range(ROWS)], []
    assert clients[0].execute(INSERT, -device, 0).ok
    if not CONTROL:
        os.kill(receiver, signal.SIGSTOP)
    try:
        for value, client in enumerate(clients):
            client.send(Parse(INSERT), Bind(device, value), Execute(), SYNC)
            if CONTROL:
                replies.append(client.read())
            time.sleep(APART)  # the device's own pace
    finally:
        os.kill(receiver, signal.SIGCONT)
    replies = replies or [client.read() for client in clients]
    assert all(reply.ok for reply in replies), replies
    for client in clients:
        client.close()
    return ROWS - int(server.value(f"SELECT count(*) FROM reading WHERE device = {device}"))


def case(site):
    server = site.postgres(max_connections=400)
    server.sql(
        "CREATE TABLE reading (device int, at timestamp DEFAULT now(), value int)", "CREATE UNIQUE INDEX ON reading (device, date_trunc('milliseconds', at))"
    )
    standby = server.backup(standby=True).start()
    server.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    if not until(lambda: server.sql("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'")):
        raise RuntimeError("the standby is not synchronous")
    receiver = int(standby.value("SELECT pid FROM pg_stat_wal_receiver"))
    direct, proxied = dropped(server, server, receiver, 1), dropped(server, site.proxy(server), receiver, 2)
    counts = f"of {ROWS} readings, {direct} were dropped directly and {proxied} through the node"
    expect(proxied <= 2 * direct + 10, counts)  # a busy machine may make some meet anyway
    return counts


main(case)
