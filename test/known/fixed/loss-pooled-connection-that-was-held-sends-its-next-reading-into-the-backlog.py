"""A device sends one reading every 1.2 s through an ordinary connection pool, under the key (device, timestamptz(0)),
with DO NOTHING. The node is paused for 3 s. Afterwards readings are dropped with INSERT 0 0 (23505 without the clause), although any two reached the node
more than a whole grain apart. Directly none is dropped.
Control: each reading has a connection of its own.
"""

import select
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

INSERT = "INSERT INTO reading (device, value) VALUES ($1, $2) ON CONFLICT DO NOTHING"
ROWS, APART = 7, 1.2


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE reading (device int, at timestamptz(0) DEFAULT now(), value int, PRIMARY KEY (device, at))")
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
