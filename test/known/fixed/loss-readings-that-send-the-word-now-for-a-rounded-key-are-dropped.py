"""Readings are keyed by device and second, and inserted with ON CONFLICT DO NOTHING. The client sends the word 'now' for the time, as PHP and shell scripts
often do (also as 'NOW()'). One device reports every 1.3 s during a PAUSE. After RESUME the rows run alone, one after the other, get one second, and all
but one are skipped. Their clients get success. With now() in the text each row keeps its time of arrival, and all are stored.

Control: the statement has now() in place of the parameter.
Found by a model testing merged writes.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main, same

SCHEMA = ["CREATE TABLE readings (device int, at timestamptz(0), value int, PRIMARY KEY (device, at))"]


def report(device, value):
    at, word = ("now()", []) if CONTROL else ("$3", ["now"])
    return Parse(f"INSERT INTO readings (device, value, at) VALUES ($1, $2, {at}) ON CONFLICT DO NOTHING"), Bind(device, value, *word), Execute(), SYNC


def case(site):
    server = site.postgres(fsync="off")
    server.sql(*SCHEMA)
    node = site.proxy(server)
    clients = [node.wire() for _ in range(4)]
    clients[0].insist(*report(-1, -1))
    node.console("PAUSE")
    for number, client in enumerate(clients):
        client.send(*report(1, number))
        time.sleep(1.3)  # the device's own pace
    node.console("RESUME")
    replies = [client.read() for client in clients]
    assert all(reply.ok or reply.code == "40001" for reply in replies), replies
    confirmed = {number for number, reply in enumerate(replies) if reply.ok}
    lost = confirmed - {int(value) for (value,) in server.sql("SELECT value FROM readings")}
    expect(not lost, f"{len(lost)} of {len(confirmed)} readings that got success, sent 1.3 s apart, are not stored")
    same(["INSERT 0 1"], clients[0].insist(*report(2, 0)).tags, "a later reading")


main(case)
