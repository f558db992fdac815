"""A key has a device, whole seconds, and a block that a default cuts from a sequence's value, so that a thousand rows share it.
Three inserts come 2.3 s apart during a PAUSE, with ON CONFLICT DO NOTHING. Directly all rows are stored. Through the node some were dropped.

Control: the block is a constant.
"""

import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

BLOCK = "0" if CONTROL else "nextval('ids') / 1000"
COLUMNS = f"device int, block bigint DEFAULT {BLOCK}, at timestamptz(0) DEFAULT now(), UNIQUE (device, block, at)"
INSERT = "INSERT INTO {} (device) VALUES ($1) ON CONFLICT DO NOTHING"


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE SEQUENCE ids", *(f"CREATE TABLE {t} ({COLUMNS})" for t in ("direct", "proxied")))
    node = site.proxy(server)
    clients, direct = [node.wire() for _ in range(3)], []
    node.console("PAUSE")
    for n, client in enumerate(clients):
        time.sleep(2.3 if n else 0)  # the device's own pace
        client.send(Parse(INSERT.format("proxied")), Bind(1), Execute(), SYNC)
        direct.append(server.wire().execute(INSERT.format("direct"), 1).tags)
        node.await_writes(n + 1)
    node.console("RESUME")
    same(direct, [client.read().tags for client in clients], "counts")


main(case)
