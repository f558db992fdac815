"""A device sends one reading every 1.2 s through an ordinary connection pool, under the key (device, timestamptz(0)),
with DO NOTHING. The node is paused for 3 s. Afterwards readings are dropped with INSERT 0 0 (23505 without the clause), although any two reached the node
more than a whole grain apart. Directly none is dropped.
Control: each reading has a connection of its own.
"""

import select
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

INSERT = "INSERT INTO reading (device, value) VALUES ($1, $2) ON CONFLICT DO NOTHING"
ROWS, APART, WARM_UP = 7, 1.2, 5


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE reading (device int, at timestamptz(0) DEFAULT now(), value int, PRIMARY KEY (device, at))")
    node, witness = site.proxy(server), server.wire()
    idle, busy, direct, tags = [node.wire() for _ in range(ROWS)], [], [], []
    for other in range(WARM_UP):
        assert idle[0].execute(INSERT, -other, 0).ok
    node.console("PAUSE")
    for value in range(ROWS):
        for client in list(busy):
            if not CONTROL and select.select([client.socket], [], [], 0)[0]:
                tags += client.read().tags
                busy.remove(client)
                idle.append(client)
        busy.append(idle.pop().send(Parse(INSERT), Bind(2, value), Execute(), SYNC))
        direct += witness.execute(INSERT, 1, value).tags
        node.await_writes(WARM_UP + value + 1)
        time.sleep(APART / 2)  # the device's own pace
        if value == 2:
            node.console("RESUME")
        time.sleep(APART / 2)
    same(direct, tags + [tag for client in busy for tag in client.read().tags], "tags")


main(case)
