"""Clients send UPDATE .. SET at = now() with no guard, while a migration holds the table. 1.5 s later a client of another node begins a transaction that updates
WHERE at < now(). Directly the older writes have the time at which they came, so the newer one finds every row. Through a node those that were held store
their flush's time, the newer write skips their rows, and the older state stays. Nobody gets an error. The guard need not be new: one that runs only
through another node, or directly, is never planned by this one.

Control: this node has merged that guard once before.
Found by a model trying suspected losses.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

DEVICES = 130
STAMP = "UPDATE state SET value = $2, at = now() WHERE device = $1"
GUARDED = STAMP + " AND at < now()"


def skipped(server, endpoint, other):
    server.sql("TRUNCATE state", f"INSERT INTO state SELECT generate_series(0, {DEVICES}), 'first', '2020-01-01'")
    clients, newer, migration = [endpoint.wire() for _ in range(DEVICES)], other.wire(), server.wire()
    for _ in range(3):
        assert (clients[0] if CONTROL else newer).execute(GUARDED, 0, "warm").ok
        assert clients[0].execute(STAMP, 0, "warm").ok
    migration.must("BEGIN; LOCK state")
    for device, client in enumerate(clients, 1):
        client.send(Parse(STAMP), Bind(device, "older"), Execute(), SYNC)
    time.sleep(1.5)
    newer.must("BEGIN; SELECT now()")
    time.sleep(0.3)
    migration.must("COMMIT")
    assert all((reply := client.read()).ok or reply.code == "40001" for client in clients), reply  # a clear refusal would do
    replies = [newer.execute(GUARDED, device, "newer") for device in range(1, DEVICES + 1)]
    assert all(reply.ok for reply in replies), replies[0]
    newer.must("COMMIT")
    for client in clients:
        client.close()
    return int(server.value("SELECT count(*) FROM state WHERE value = 'older'"))


def case(site):
    server = site.postgres(fsync="off", max_connections=300)
    server.sql("CREATE TABLE state (device int PRIMARY KEY, value text, at timestamptz)")
    assert skipped(server, server, server) == 0, "the machine is too busy to keep the pace"
    lost = skipped(server, site.proxy(server), site.proxy(server))
    expect(lost == 0, f"the newer write skipped {lost} of {DEVICES} rows, which keep a state that was sent 1.5 s before it; directly none")


main(case)
