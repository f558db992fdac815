"""As loss-pooled-connection-that-was-held-..., with the commonest
other spelling of the key, DEFAULT date_trunc('second', now()). Readings come 1.2 s apart through a pool, the node is paused for 3 s, and one is dropped afterwards.
Control: each reading has a connection of its own.
"""

import select
import time

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

INSERT = "INSERT INTO reading (device, value) VALUES ($1, $2) ON CONFLICT DO NOTHING"
ROWS, APART, WARM_UP = 7, 1.2, 5


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE reading (device int, at timestamptz DEFAULT date_trunc('second', now()), value int, PRIMARY KEY (device, at))")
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
