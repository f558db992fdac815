"""A migration locks one table, and 120 clients read it. The role's read of another table must be answered, as it is directly.

Control: the 120 clients insert into the locked table, in place of reading it.
Found by a model testing at the limits.
"""

import time

from rig import CONTROL, Query, expect, main

CROWD = 120


def case(site):
    server = site.postgres(max_connections=300)
    server.sql("CREATE TABLE orders (id bigserial PRIMARY KEY, note text)", "CREATE TABLE users AS SELECT 1 AS id, 'ann' AS name")
    node = site.proxy(server)
    statement = "INSERT INTO orders (note) VALUES ('x')" if CONTROL else "SELECT note FROM orders WHERE id = 1"

    def play(endpoint):
        crowd, bystander, migration = [endpoint.wire() for _ in range(CROWD)], endpoint.wire(), server.wire()
        for client in crowd:
            client.must(statement)
        migration.must("BEGIN; LOCK orders")
        for client in crowd:
            client.send(Query(statement))
        time.sleep(6)
        sent = time.monotonic()
        reply = bystander.query("SELECT name FROM users WHERE id = 1", timeout=45)
        waited = time.monotonic() - sent
        migration.must("COMMIT")
        for client in (*crowd, bystander, migration):
            client.close()
        return reply, waited

    (direct, _), (proxied, waited) = play(server), play(node)
    told = f"a read of another table got {direct} directly, and {proxied} after {waited:.1f} s through the node"
    expect(proxied.gist == direct.gist, told)
    return told


main(case)
