"""Readings have a soft delete, so their unique key of device and second is partial: WHERE NOT deleted. They are upserted by that key, and the time defaults to now().
Each device reports every 1.3 s, while a migration holds the table. Directly all readings are stored. Through a node those that waited for a backend start together,
get one second, and overwrite each other. Their clients get success, where the node promises 40001.

Control: the index and the conflict target have no condition. The node then refuses the late ones.
Found by a model testing merged writes.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

DEVICES, ROUNDS = 45, 4
LIVE = "" if CONTROL else "WHERE NOT deleted"
SCHEMA = [
    "CREATE TABLE readings (device int, at timestamptz(0) DEFAULT now(), value int, deleted bool DEFAULT false)",
    f"CREATE UNIQUE INDEX ON readings (device, at) {LIVE}",
]
UPSERT = f"INSERT INTO readings (device, value) VALUES ($1, $2) ON CONFLICT (device, at) {LIVE} DO UPDATE SET value = EXCLUDED.value"


def report(client, device, value):
    return client.send(Parse(UPSERT), Bind(device, value), Execute(), SYNC)


def stored(server, endpoint):
    """Returns how many readings were confirmed, and how many of those are missing."""
    server.sql("TRUNCATE readings")
    clients, migration = [endpoint.wire() for _ in range(DEVICES * ROUNDS)], server.wire()
    while (reply := report(clients[0], -1, -1).read()).code == "40001":  # a busy machine has held it
        pass
    assert reply.ok, reply
    migration.must("BEGIN; LOCK readings")
    for number, client in enumerate(clients):
        report(client, number % DEVICES, number)
        if number % DEVICES == DEVICES - 1:
            time.sleep(1.3)  # the devices' own pace
    migration.must("COMMIT")
    replies = [client.read() for client in clients]
    assert all(reply.ok or reply.code == "40001" for reply in replies), replies
    for client in clients:
        client.close()
    confirmed = {number for number, reply in enumerate(replies) if reply.ok}
    return len(confirmed), len(confirmed - {int(value) for (value,) in server.sql("SELECT value FROM readings")})


def case(site):
    server = site.postgres(fsync="off")
    server.sql(*SCHEMA)
    assert stored(server, server)[1] == 0, "the machine is too busy to keep the pace"
    confirmed, lost = stored(server, site.proxy(server))
    expect(lost == 0, f"{lost} of {confirmed} readings that got success are not stored; directly all are")


main(case)
