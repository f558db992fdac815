"""Readings are keyed by device and second, and inserted with ON CONFLICT DO NOTHING. A BEFORE INSERT trigger fills the key's time with now(). Each device
reports every 1.3 s, while a migration holds the table. Directly each reading has the time at which it came, and all are stored. Through a node those that
waited for a backend start together, get one second, and all but one are skipped. Their clients get success, where the node promises 40001.

Control: the column has DEFAULT now() in place of the trigger. The rows then keep their time of arrival.
Found by a model testing merged writes.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

DEVICES, ROUNDS = 45, 4
STAMP = """CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := now(); RETURN NEW; END';
CREATE TRIGGER stamp BEFORE INSERT ON readings FOR EACH ROW EXECUTE FUNCTION stamp()"""
SCHEMA = [
    "CREATE TABLE readings (device int, at timestamptz(0), value int, PRIMARY KEY (device, at))",
    "ALTER TABLE readings ALTER at SET DEFAULT now()" if CONTROL else STAMP,
]


def report(client, device, value):
    return client.send(Parse("INSERT INTO readings (device, value) VALUES ($1, $2) ON CONFLICT DO NOTHING"), Bind(device, value), Execute(), SYNC)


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
