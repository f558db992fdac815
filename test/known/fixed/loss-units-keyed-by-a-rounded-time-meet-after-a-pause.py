"""Readings are keyed by their device and a time in seconds, and are inserted two in a statement with DO NOTHING. Three such statements come over a second
apart during a pause. Directly none is dropped. Through a node they start together, and some get INSERT 0 0.

Control: there is no pause.
"""

import time

from rig import CONTROL, Query, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE reading (device int, at timestamptz(0) DEFAULT now(), PRIMARY KEY (device, at))")
    node = site.proxy(server)
    clients = [node.wire() for _ in range(3)]
    if not CONTROL:
        node.console("PAUSE")
    for n, client in enumerate(clients, 1):
        client.send(Query("INSERT INTO reading VALUES (1), (2) ON CONFLICT DO NOTHING"))
        if CONTROL:
            assert client.read().ok
        node.await_writes(n)
        time.sleep(1.2)  # the devices' own pace
    if not CONTROL:
        node.console("RESUME")
        assert all(client.read().ok for client in clients)
    same("6", server.value("SELECT count(*) FROM reading"), "stored rows")


main(case)
