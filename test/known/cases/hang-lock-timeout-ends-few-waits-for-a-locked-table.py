"""A migration locks a table for 5 s; of 150 clients with a lock_timeout of 1 s, whose insert is new to the node, many get no 55P03 but wait for all of it.

A row whose form cannot be studied within its lock_timeout is replayed to get its error (Client.await). The replay starts the timeout anew,
and a table's replays share a few backends, so errors come at that many for each lock_timeout.
Control: the node has seen the insert before.
"""

import collections
import time

from rig import CONTROL, Query, main, same

CLIENTS, LOCKED = 150, 5
INSERT = Query("INSERT INTO t (v) VALUES (1)")


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    server.sql("CREATE TABLE t (id bigserial PRIMARY KEY, v int)")

    def outcomes(endpoint):
        clients = [endpoint.wire(options="-c lock_timeout=1000") for _ in range(CLIENTS)]
        for client in clients:
            client.send(INSERT if CONTROL else Query("SELECT 1")).read()
        migration = server.wire()
        migration.must("BEGIN; LOCK t")
        for client in clients:
            client.send(INSERT)
        time.sleep(LOCKED)
        migration.must("COMMIT")
        result = dict(collections.Counter(client.read().code or "stored" for client in clients))
        for client in clients:
            client.close()
        return result

    same(outcomes(server), outcomes(node), "outcomes")


main(case)
