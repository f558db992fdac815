"""A BEFORE trigger sets a key's column to date_trunc('second', clock_timestamp()). The insert merges. Four rows for one device come 1.3 s apart
during a pause. Directly all are stored. Through a node three get INSERT 0 0. Two more merged kinds of key lose rows in the same way:
a unique index on (device, (at::timestamp(0))), and UNIQUE NULLS NOT DISTINCT (device, channel, at) where channel is NULL.
The node cannot set that clock back, so it may refuse a row, which must then be stored once when it is sent again.

Who meets it: an uncommon schema, with a pause or stall. It shows on 30c8bcd7 and f9b920d too.
Control: the column's default does the rounding.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

SECOND = "date_trunc('second', clock_timestamp())"
SCHEMA = [
    "CREATE TABLE readings (device int, at timestamptz, PRIMARY KEY (device, at))",
    f"CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.at := {SECOND}; RETURN NEW; END$$",
    f"ALTER TABLE readings ALTER at SET DEFAULT {SECOND}"
    if CONTROL
    else "CREATE TRIGGER stamp BEFORE INSERT ON readings FOR EACH ROW EXECUTE FUNCTION stamp()",
]
INSERT = "INSERT INTO readings VALUES ($1) ON CONFLICT DO NOTHING"
WARM_UP = 4


def readings(server, endpoint):
    clients, paused = [endpoint.wire() for _ in range(4)], endpoint is not server
    for client, device in zip(clients, range(100, 100 + WARM_UP)):
        client.insist(Parse(INSERT), Bind(device), Execute(), SYNC)
    if paused:
        endpoint.console("PAUSE")
    replies = []
    for n, client in enumerate(clients, 1):
        client.send(Parse(INSERT), Bind(7), Execute(), SYNC)
        if paused:
            endpoint.await_writes(WARM_UP + n)
        else:
            replies.append(client.read())
        time.sleep(1.3)
    if paused:
        endpoint.console("RESUME")
    replies = replies or [client.read() for client in clients]
    for n, client in enumerate(clients):
        if replies[n].code == "40001":
            time.sleep(1.1)  # the device's own pace
            replies[n] = client.execute(INSERT, 7)
    answers = [reply.code or reply.tags[0] for reply in replies]
    stored = int(server.value("SELECT count(*) FROM readings WHERE device = 7"))
    server.sql("DELETE FROM readings")
    return answers, stored


def case(site):
    server = site.postgres(fsync="off")
    server.sql(*SCHEMA)
    same(readings(server, server), readings(server, site.proxy(server, "--max-hold", "1s")), "four readings that were sent 1.3 s apart, and the rows stored")


main(case)
