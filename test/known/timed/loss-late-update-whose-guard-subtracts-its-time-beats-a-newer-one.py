"""Clients send UPDATE .. SET at = now() WHERE now() - at > interval '0', while a migration holds the table. 1.5 s later another client writes a newer state.
Directly each update has the time at which it came, so the newer state stays. Through a node the held updates get a late time, pass their guard, and
overwrite the newer state. All get success, and none gets 40001. The same holds for age(now(), at) > '0', now() BETWEEN at AND 'infinity',
tstzrange(at, NULL) @> now() and timestamptz_lt(at, now()), merged or in a transaction; and for greatest(at, now()) = now() in a transaction.

Control: the guard is spelt at < now().
Found by a model trying suspected losses.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

DEVICES = 130
GUARDS = ["at < now()"] if CONTROL else ["now() - at > interval '0'", "age(now(), at) > '0'", "now() BETWEEN at AND 'infinity'"]


def stale(server, endpoint, guard):
    report = f"UPDATE state SET value = $2, at = now() WHERE device = $1 AND {guard}"
    server.sql("TRUNCATE state", f"INSERT INTO state SELECT generate_series(0, {DEVICES}), 'first', '2020-01-01'")
    clients, migration = [endpoint.wire() for _ in range(DEVICES)], server.wire()
    assert clients[0].execute(report, 0, "warm").ok
    migration.must("BEGIN; LOCK state")
    for device, client in enumerate(clients, 1):
        client.send(Parse(report), Bind(device, "older"), Execute(), SYNC)
    time.sleep(1.5)
    migration.must("UPDATE state SET value = 'newer', at = clock_timestamp(); COMMIT")
    replies = [client.read() for client in clients]
    assert all(reply.ok or reply.code == "40001" for reply in replies), replies
    for client in clients:
        client.close()
    return int(server.value("SELECT count(*) FROM state WHERE value = 'older'"))


def case(site):
    server = site.postgres(fsync="off", max_connections=300)
    server.sql("CREATE TABLE state (device int PRIMARY KEY, value text, at timestamptz)")
    assert stale(server, server, GUARDS[0]) == 0, "the machine is too busy to keep the pace"
    node = site.proxy(server)
    lost = {guard: stale(server, node, guard) for guard in GUARDS}
    expect(not any(lost.values()), f"of {DEVICES} devices, those whose newer state was overwritten by one sent 1.5 s before: {lost}; directly none")


main(case)
