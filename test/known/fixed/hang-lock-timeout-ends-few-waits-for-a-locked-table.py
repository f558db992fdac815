"""A migration locks a table. Each of 150 clients with a lock_timeout of 1 s, whose insert is new to the node, must get 55P03 without waiting for a backend.

The lock stays until they are answered, or for 30 s. The node's few backends would take over a minute to give each its error.
Control: the node has seen the insert before.
"""

import collections
import select
import time

from rig import CONTROL, Query, main, same

CLIENTS, LOCKED = 150, 30
INSERT = Query("INSERT INTO t (v) VALUES (1)")


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--max-backends", 6)
    server.sql("CREATE TABLE t (id bigserial PRIMARY KEY, v int)")

    def outcomes(endpoint):
        clients = [endpoint.wire(options="-c lock_timeout=1000") for _ in range(CLIENTS)]
        for client in clients:
            client.send(INSERT if CONTROL else Query("SELECT 1")).read()
        migration = server.wire()
        migration.must("BEGIN; LOCK t")
        for client in clients:
            client.send(INSERT)
        deadline = time.monotonic() + LOCKED
        for client in clients:
            select.select([client.socket], [], [], max(deadline - time.monotonic(), 0))
        migration.must("COMMIT")
        result = dict(collections.Counter(client.read().code or "stored" for client in clients))
        for client in clients:
            client.close()
        return result

    same(outcomes(server), outcomes(node), "outcomes")


main(case)
