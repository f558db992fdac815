"""Devices report once a second, under a key of the device and a timestamp(0) that defaults to now(), with DO NOTHING. As with any timer, a gap
is a little over or under a second: here 1.02 s and 0.98 s by turns. Each reading has its own connection. Directly all are stored, since
no two fall in one second. After a PAUSE of five seconds, those that came 0.98 s behind the last got INSERT 0 0 and no error.

Control: the readings are 1.1 s apart.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

INSERT = "INSERT INTO reading (device, value) VALUES ($1, $2) ON CONFLICT DO NOTHING"
DEVICES = range(1, 6)
SENT_AT = [0, 1.1, 2.2, 3.3, 4.4] if CONTROL else [0, 1.02, 2, 3.02, 4]


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE reading (device int, at timestamp(0) DEFAULT now(), value int, PRIMARY KEY (device, at))")
    node = site.proxy(server)
    idle, witness, busy, direct = [node.wire() for _ in DEVICES for _ in SENT_AT], server.wire(), [], []
    assert idle[0].execute(INSERT, 0, 0).ok
    node.console("PAUSE")
    start = int(time.time()) + 1.8  # the column rounds at the half second
    for value, offset in enumerate(SENT_AT):
        time.sleep(max(0, start + offset - time.time()))
        busy += [idle.pop().send(Parse(INSERT), Bind(device, value), Execute(), SYNC) for device in DEVICES]
        direct += [witness.execute(INSERT, -device, value) for device in DEVICES]
    time.sleep(0.2)
    node.console("RESUME")
    proxied = [client.read() for client in busy]
    assert all(reply.ok for reply in direct + proxied), direct + proxied
    stored = [server.value(f"SELECT count(*) FROM reading WHERE device {side} 0") for side in "<>"]
    assert stored[0] == str(len(direct)), "the machine is too busy to keep the pace"
    same(*stored, f"of {len(direct)} readings, those stored")


main(case)
