"""After PAUSE, a smart restart of PostgreSQL, as by a plain SIGTERM, never ends: the node keeps one connection open.

Control: the shutdown is a fast one.
"""

import contextlib

from rig import CONTROL, Query, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE event (n int)")
    node = site.proxy(server)
    client = node.wire()
    client.must("INSERT INTO event VALUES (1)")

    node.console("PAUSE")
    stopped = None
    with contextlib.suppress(RuntimeError):
        stopped = server.program("pg_ctl", "stop", "-m", "fast" if CONTROL else "smart", "-t", 15, "-D", server.data)
    expect(stopped, "PostgreSQL has not stopped after 15 s")

    client.send(Query("INSERT INTO event VALUES (2)"))
    server.start()
    node.console("RESUME")
    expect((reply := client.read()).ok, f"a held insert got {reply}")


main(case)
