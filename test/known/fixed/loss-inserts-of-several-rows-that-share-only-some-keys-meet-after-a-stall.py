"""A key has a device, and whole seconds as a number. Each insert has two rows, and all have one for the first device.
Three inserts come 2.3 s apart during a PAUSE, with ON CONFLICT DO NOTHING. Directly all rows are stored. Through the node some were dropped.

Control: all inserts are for the same two devices.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

COLUMNS = "device int, at bigint DEFAULT extract(epoch FROM now()), UNIQUE (device, at)"
INSERT = "INSERT INTO {} (device) VALUES ($1), ($2) ON CONFLICT DO NOTHING"


def case(site):
    server = site.postgres(fsync="off")
    server.sql(*(f"CREATE TABLE {t} ({COLUMNS})" for t in ("direct", "proxied")))
    node = site.proxy(server)
    clients, direct = [node.wire() for _ in range(3)], []
    node.console("PAUSE")
    for n, client in enumerate(clients):
        time.sleep(2.3 if n else 0)  # the device's own pace
        client.send(Parse(INSERT.format("proxied")), Bind(1, 2 if CONTROL else 2 + n), Execute(), SYNC)
        direct.append(server.wire().execute(INSERT.format("direct"), 1, 2 if CONTROL else 2 + n).tags)
        node.await_writes(n + 1)
    node.console("RESUME")
    same(direct, [client.read().tags for client in clients], "counts")


main(case)
