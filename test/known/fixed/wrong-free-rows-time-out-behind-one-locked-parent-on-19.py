"""700 inserts wait for one locked parent row. Inserts whose parent is free are stored, despite a statement_timeout of 500 ms.

Control: only one insert needs the locked parent.
"""

import collections

from rig import CONTROL, Query, expect, main

BLOCKED, FREE = 1 if CONTROL else 700, 50


def case(site):
    server = site.postgres(fsync="off")
    node = site.proxy(server, "--max-backends", 8)
    server.sql("CREATE TABLE parent (id int PRIMARY KEY)", "INSERT INTO parent VALUES (0), (1)")
    server.sql("CREATE TABLE child (id bigserial, parent int REFERENCES parent)")
    parents = [1] * BLOCKED + [0] * FREE
    clients = [node.wire(options="-c statement_timeout=500") for _ in parents]

    def wave():
        for client, parent in zip(clients, parents, strict=True):
            client.send(Query(f"INSERT INTO child (parent) VALUES ({parent})"))
        codes = [client.read().code or "stored" for client in clients]
        return dict(collections.Counter(codes[BLOCKED:]))

    wave()
    holder = server.wire()
    holder.must("BEGIN; SELECT FROM parent WHERE id = 1 FOR UPDATE")
    for _ in range(3):
        outcomes = wave()
        expect(outcomes == {"stored": FREE}, f"inserts whose parent is free: {outcomes}")


main(case)
