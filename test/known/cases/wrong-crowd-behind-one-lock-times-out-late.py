"""A transaction locks 300 parent rows for 200 ms; of 300 inserts that each need one and have a statement_timeout of 100 ms, some get no 57014 and are stored.

A flush shows only one blocked row, so the lock has gone before most have been tried.
Control: they go straight to the database.
"""

import collections
import time

from rig import CONTROL, Query, main, same

CLIENTS, LOCKED = 300, 0.2


def case(site):
    server = site.postgres(max_connections=400)
    node = site.proxy(server, "--max-backends", 24)
    server.sql("CREATE TABLE parent (id int PRIMARY KEY)", f"INSERT INTO parent SELECT generate_series(0, {CLIENTS})")

    def outcomes(endpoint, table):
        server.sql(f"CREATE TABLE {table} (id bigserial, parent int REFERENCES parent)")
        clients = [endpoint.wire(options="-c statement_timeout=100") for _ in range(CLIENTS)]

        def wave(meanwhile=lambda: None):
            for n, client in enumerate(clients):
                client.send(Query(f"INSERT INTO {table} (parent) VALUES ({n})"))
            meanwhile()
            return dict(collections.Counter(client.read().code or "stored" for client in clients))

        wave()
        wave()
        holder = server.wire()
        holder.must("BEGIN; SELECT FROM parent FOR UPDATE")
        result = wave(lambda: (time.sleep(LOCKED), holder.must("COMMIT")))
        for client in clients:
            client.close()
        return result

    direct = outcomes(server, "direct")
    for attempt in range(3):
        same(direct, outcomes(server if CONTROL else node, f"proxied{attempt}"), "outcomes")


main(case)
