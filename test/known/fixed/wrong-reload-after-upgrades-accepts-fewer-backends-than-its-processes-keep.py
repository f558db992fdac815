"""After two UPGRADEs, a RELOAD that lowers max-backends to 6 succeeds with no warning, and the node goes on using 12, for as long as old clients stay.

Each process keeps 4 backends. An UPGRADE to such a value is refused, and so is the reload if any client has a pin.
With four processes, a limit of 4 or 8 left 16.

Promise: P79, "A node holds at most max-backends connections", and operation.md: the limits "hold for all together".
Cause: pool/lowering.go, Pool.Vet, adds up the least size of each process, but tests the sum only if held > 0.
Control: RELOAD in place of each UPGRADE.
"""

import time

from rig import CONTROL, Query, Refused, expect, main

LIMIT = 6


def case(site):
    server = site.postgres()
    config = site.write("node.toml", "max-backends = 40\n")
    node = site.proxy(server, "--config", config)
    clients = [node.wire() for _ in range(4)]
    for _ in range(2):
        node.console("RELOAD" if CONTROL else "UPGRADE")
        clients += [node.wire() for _ in range(4)]
    site.write("node.toml", f"max-backends = {LIMIT}\n")
    try:
        node.console("RELOAD")
    except Refused:
        return "the reload is refused"
    server.sql("CREATE TABLE t (v int)")
    watcher, deadline = server.wire(), time.monotonic() + 8
    while time.monotonic() < deadline:
        for statement in ("SELECT pg_sleep(0.1)", "INSERT INTO t VALUES (1)"):
            for client in clients:
                client.send(Query(statement))
            for client in clients:
                client.read()
        held = int(watcher.must("SELECT count(*) - 1 FROM pg_stat_activity WHERE backend_type = 'client backend'")[0][0])
    expect(held <= LIMIT, f"RELOAD accepted max-backends = {LIMIT}, and 8 s later the node holds {held}")


main(case)
