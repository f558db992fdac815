"""A table keeps each device's latest state, by the usual guard: DO UPDATE .. WHERE state.at < EXCLUDED.at, where `at` defaults to now() and has
microseconds. Five states of each device are sent 0.2 s apart while a migration holds the table. Directly each has the time of its arrival,
so the last one wins in whatever order they get their locks. Through a node most devices ended with an older state under a later time, and
the newest got success and was gone.

Control: the client sends the time as a parameter.
"""

import datetime
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

GUARD = "ON CONFLICT (device) DO UPDATE SET value = EXCLUDED.value, at = EXCLUDED.at WHERE state.at < EXCLUDED.at"
UPSERT = f"INSERT INTO state VALUES ($1, $2, $3) {GUARD}" if CONTROL else f"INSERT INTO state (device, value) VALUES ($1, $2) {GUARD}"
DEVICES, STATES, APART = 20, 5, 0.2


def upsert(client, device, value):
    now = [datetime.datetime.now(datetime.timezone.utc)] if CONTROL else []
    return client.send(Parse(UPSERT), Bind(device, value, *now), Execute(), SYNC)


def stale(server, endpoint):
    server.sql("TRUNCATE state", f"INSERT INTO state SELECT device, -1, '2020-01-01' FROM generate_series(0, {DEVICES - 1}) device")
    clients, migration = [endpoint.wire() for _ in range(DEVICES * STATES)], server.wire()
    assert upsert(clients[0], -1, 0).read().ok
    migration.must("BEGIN; LOCK state")
    for number, client in enumerate(clients):
        upsert(client, number % DEVICES, number // DEVICES)
        time.sleep(APART / DEVICES)
    time.sleep(APART)
    migration.must("COMMIT")
    for client in clients:
        assert (reply := client.read()).ok, reply
        client.close()
    return int(server.value(f"SELECT count(*) FROM state WHERE device >= 0 AND value <> {STATES - 1}"))


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE state (device int PRIMARY KEY, value int, at timestamptz DEFAULT now())")
    assert stale(server, server) == 0, "the machine is too busy to keep the pace"
    same(0, stale(server, site.proxy(server)), f"of {DEVICES} devices, those that end with an older state than their last")


main(case)
