"""A transaction locks a parent row for 200 ms; of 300 inserts that need it and have a statement_timeout of 100 ms, some get no 57014 and are stored.

A row that has not been tried by then is taken to have lost its time to the others, and gets up to 500 ms more. Control: 10 clients.
"""

import collections
import time

from rig import CONTROL, Query, main, same

CLIENTS, LOCKED = 10 if CONTROL else 300, 0.2


def case(site):
    server = site.postgres(max_connections=400)
    node = site.proxy(server, "--max-backends", 24)
    server.sql("CREATE TABLE parent (id int PRIMARY KEY)", "INSERT INTO parent VALUES (1)")

    def outcomes(endpoint, table):
        server.sql(f"CREATE TABLE {table} (id bigserial, parent int REFERENCES parent)")
        clients = [endpoint.wire(options="-c statement_timeout=100") for _ in range(CLIENTS)]

        def wave(meanwhile=lambda: None):
            for client in clients:
                client.send(Query(f"INSERT INTO {table} (parent) VALUES (1)"))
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
        same(direct, outcomes(node, f"proxied{attempt}"), "outcomes")


main(case)
