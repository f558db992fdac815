"""A parent row is locked, and 300 of its children wait. Forty more repeat a stored key, and get 23505 as they do directly.

Control: the duplicates have another parent.
"""

import collections
import time

from rig import CONTROL, Query, main, same


def case(site):
    server = site.postgres(max_connections=400)
    node = site.proxy(server, "--max-backends", 24)
    server.sql(
        "CREATE TABLE parent (id int PRIMARY KEY)",
        "INSERT INTO parent VALUES (1), (2)",
        "CREATE TABLE child (id bigserial, parent int REFERENCES parent, k int UNIQUE)",
        "INSERT INTO child (k) SELECT generate_series(0, 39)",
    )

    def insert(parent, key):
        return Query(f"INSERT INTO child (parent, k) VALUES ({parent}, {key})")

    def outcomes(endpoint):
        clients, holder = [endpoint.wire(options="-c statement_timeout=500") for _ in range(340)], server.wire()
        for client in clients:
            client.send(insert(1, "NULL")).read()
        crowd, duplicates = clients[:300], clients[300:]
        holder.must("BEGIN; SELECT FROM parent WHERE id = 1 FOR UPDATE")
        for client in crowd[:5]:
            client.send(insert(1, "NULL"))
        time.sleep(0.3)
        for client in crowd[5:100]:
            client.send(insert(1, "NULL"))
        for key, client in enumerate(duplicates):
            client.send(insert(2 if CONTROL else 1, key))
        for client in crowd[100:]:
            client.send(insert(1, "NULL"))
        codes = collections.Counter(client.read().code for client in duplicates)
        for client in crowd:
            client.read()
        for client in [*clients, holder]:
            client.close()
        return dict(codes)

    direct = outcomes(server)
    for _ in range(6):
        same(direct, outcomes(node))
        time.sleep(1.2)


main(case)
