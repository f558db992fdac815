"""Readings are keyed by their device and clock_timestamp() in milliseconds, and are inserted with DO NOTHING, each in a transaction. They are sent
5 ms apart while the synchronous standby stalls. Directly none is dropped. Through a node most wait for a backend, and then started together and got INSERT 0 0.
The node may refuse one instead, which must then have no effect.
Who meets it: transactions that insert under such a key, while more clients write than there are backends.
Control: the standby does not stall, and each reading is answered before the next is sent.
"""

import os
import signal
import time

from rig import CONTROL, Query, expect, main, until

INSERT = "INSERT INTO reading (device, value) VALUES ($1, $2) ON CONFLICT DO NOTHING"
ROWS, APART = 200, 0.005


def dropped(server, endpoint, receiver, device):
    clients, replies = [endpoint.wire() for _ in range(ROWS)], []
    assert clients[0].execute(INSERT, -device, 0).ok
    if not CONTROL:
        os.kill(receiver, signal.SIGSTOP)
    try:
        for value, client in enumerate(clients):
            client.send(Query(f"BEGIN; {INSERT}; COMMIT".replace("$1, $2", f"{device}, {value}")))
            if CONTROL:
                replies.append(client.read())
            time.sleep(APART)  # the device's own pace
    finally:
        os.kill(receiver, signal.SIGCONT)
    replies = replies or [client.read() for client in clients]
    refused = [value for value, reply in enumerate(replies) if reply.code == "40001" and endpoint is not server and not CONTROL]
    assert sum(reply.ok for reply in replies) + len(refused) == ROWS, replies
    for client in clients:
        client.close()
    stored = {int(value) for (value,) in server.sql(f"SELECT value FROM reading WHERE device = {device}")}
    expect(not stored.intersection(refused), "a refused reading is stored")
    expect(stored, "even the readings that found a backend were refused")
    return ROWS - len(stored) - len(refused)


def case(site):
    server = site.postgres(max_connections=400)
    server.sql("CREATE TABLE reading (device int, at timestamptz(3) DEFAULT clock_timestamp(), value int, PRIMARY KEY (device, at))")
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
