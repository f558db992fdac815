"""A migration locks one table, and 120 clients read it. Each read takes a backend to wait on, so that the role's reads and transactions on every
other table get none, and fail with 53300 after 30 s. Directly, on the same server, they go on. So they do if the 120 write to the locked table.

Who meets it: any application at an ALTER TABLE, VACUUM FULL or TRUNCATE of a table that it reads. With three nodes on a default server,
  20 readers for each node are enough.
Control: the 120 clients insert into the locked table, in place of reading it.
Cause: session/acquire.go, needOf: a read always asks as pool.Session, which may take all of a login's places. Blocked rows ask as pool.Waiter,
  which has half. A convoy even finds that the read waits for a lock (convoy/exchange.go, fail: form.Blocked), and then sends it to the same class.
Fix to consider: once a table is known to be locked, by a convoy, a flush or a lease that has lasted, have autocommit statements whose proof
  names it ask as Waiter. Or narrow the promise to merged writes.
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
