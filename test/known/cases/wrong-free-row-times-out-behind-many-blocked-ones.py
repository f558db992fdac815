"""A transaction locks the different parents of 700 inserts, and inserts whose parent is free get 57014 from a statement_timeout of 500 ms.

The blocked rows are found one by one, and the others are given only 500 ms more for that. Control: the blocked rows have one parent.
"""

import collections

from rig import CONTROL, Query, expect, main

BLOCKED, FREE = 700, 50


def case(site):
    server = site.postgres(fsync="off")
    node = site.proxy(server, "--max-backends", 8)
    server.sql("CREATE TABLE parent (id int PRIMARY KEY)", f"INSERT INTO parent SELECT generate_series(0, {BLOCKED})")
    server.sql("CREATE TABLE child (id bigserial, parent int REFERENCES parent)")
    parents = [1 if CONTROL else n + 1 for n in range(BLOCKED)] + [0] * FREE
    clients = [node.wire(options="-c statement_timeout=500") for _ in parents]

    def wave():
        for client, parent in zip(clients, parents, strict=True):
            client.send(Query(f"INSERT INTO child (parent) VALUES ({parent})"))
        codes = [client.read().code or "stored" for client in clients]
        return dict(collections.Counter(codes[BLOCKED:]))

    wave()
    holder = server.wire()
    holder.must("BEGIN; SELECT FROM parent WHERE id > 0 FOR UPDATE")
    for _ in range(3):
        outcomes = wave()
        expect(outcomes == {"stored": FREE}, f"inserts whose parent is free: {outcomes}")


main(case)
