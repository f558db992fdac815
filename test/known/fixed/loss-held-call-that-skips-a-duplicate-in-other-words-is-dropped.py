"""A function stores a reading under a key of device and second, and ignores a duplicate by EXCEPTION WHEN integrity_constraint_violation. One device reports every 1.3 s
during a PAUSE. After RESUME the calls get one second, and all but one are skipped. Their clients get success, where the node promises 40001.

Control: the handler names unique_violation. The node then refuses the calls.
Found by a model testing merged writes.
"""

import time

from rig import CONTROL, Query, expect, main

ERROR = "unique_violation" if CONTROL else "integrity_constraint_violation"
SCHEMA = [
    "CREATE TABLE readings (device int, at timestamptz(0) DEFAULT now(), value int, PRIMARY KEY (device, at))",
    f"""CREATE FUNCTION add_reading(p_device int, p_value int) RETURNS void LANGUAGE plpgsql AS
    'BEGIN INSERT INTO readings (device, value) VALUES (p_device, p_value); EXCEPTION WHEN {ERROR} THEN NULL; END'""",
]


def report(device, value):
    return Query(f"SELECT add_reading({device}, {value})")


def case(site):
    server = site.postgres(fsync="off")
    server.sql(*SCHEMA)
    node = site.proxy(server)
    clients = [node.wire() for _ in range(4)]
    clients[0].insist(report(-1, -1))
    node.console("PAUSE")
    for number, client in enumerate(clients):
        client.send(report(1, number))
        time.sleep(1.3)  # the device's own pace
    node.console("RESUME")
    replies = [client.read() for client in clients]
    assert all(reply.ok or reply.code == "40001" for reply in replies), replies
    confirmed = {number for number, reply in enumerate(replies) if reply.ok}
    lost = confirmed - {int(value) for (value,) in server.sql("SELECT value FROM readings")}
    expect(not lost, f"{len(lost)} of {len(confirmed)} readings that got success, sent 1.3 s apart, are not stored")
    clients[0].insist(report(2, 0))
    expect(server.sql("SELECT FROM readings WHERE device = 2"), "a later reading is not stored")


main(case)
