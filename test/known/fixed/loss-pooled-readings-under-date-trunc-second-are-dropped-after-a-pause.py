"""As loss-pooled-connection-that-was-held-..., with the commonest
other spelling of the key, DEFAULT date_trunc('second', now()). Readings come 1.2 s apart through a pool, the node is paused for 3 s, and one is dropped afterwards.
Control: each reading has a connection of its own.
"""

import select
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

INSERT = "INSERT INTO reading (device, value) VALUES ($1, $2) ON CONFLICT DO NOTHING"
ROWS, APART = 7, 1.2


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE reading (device int, at timestamptz DEFAULT date_trunc('second', now()), value int, PRIMARY KEY (device, at))")
    node = site.proxy(server)
    pools = {device: [endpoint.wire() for _ in range(ROWS)] for device, endpoint in ((1, server), (2, node))}
    busy, tags = {1: [], 2: []}, {1: [], 2: []}
    for other in range(3, 8):
        assert pools[2][0].execute(INSERT, other, 0).ok
    node.console("PAUSE")
    for value in range(ROWS):
        for device, idle in pools.items():
            for client in list(busy[device]):
                if not CONTROL and select.select([client.socket], [], [], 0)[0]:
                    tags[device] += client.read().tags
                    busy[device].remove(client)
                    idle.append(client)
            busy[device].append(idle.pop().send(Parse(INSERT), Bind(device, value), Execute(), SYNC))
        time.sleep(APART / 2)  # the device's own pace
        if value == 2:
            node.console("RESUME")
        time.sleep(APART / 2)
    for device in pools:
        tags[device] += [tag for client in busy[device] for tag in client.read().tags]
    same(tags[1], tags[2], "tags")


main(case)
