"""After a restart of the server, a new client's LISTEN fails because another has stopped reading.

One listener is 32 MiB behind. PostgreSQL is restarted in a PAUSE. After RESUME, with the node ready, a new client of the role gets 08001 for its LISTEN.

Promise: P74; failover.md, "Restarting PostgreSQL" (no statement fails).
Cause: session/notify/pace.go, awaitRoom: a resting feed does not notice that its backend has ended, so it stays in hub.feeds and the next listener joins it.
Control: a smaller burst.
"""

import time

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    slow = node.wire()
    slow.must("LISTEN c")
    server.sql(f"SELECT count(pg_notify('c', i || repeat('x', 7000))) FROM generate_series(1, {1000 if CONTROL else 12000}) i")
    time.sleep(2)
    node.console("PAUSE")
    server.stop()
    server.start()
    node.console("RESUME")
    assert until(node.ready)
    time.sleep(2)
    reply = node.wire().query("LISTEN d")
    expect(reply.ok, f"two seconds after the node was ready again, a new client's LISTEN got {reply}")


main(case)
