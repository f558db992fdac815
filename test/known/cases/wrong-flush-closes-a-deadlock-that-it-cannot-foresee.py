"""A batch of upserts holds some clients' keys while it waits for another's, and now and then closes a deadlock that ends an application's transaction with 40P01.

A batch waits only 1 ms when it sees a check for deadlocks coming, so it is hard to hit. This transaction has a deadlock_timeout of its own, which the node cannot see.
Control: the upserts go straight to the database, where each holds one key at most.
Shows by chance.
"""

import time

from rig import CONTROL, Query, expect, main, until

UPSERT = "INSERT INTO stock (sku, n) VALUES ({}, 1) ON CONFLICT (sku) DO UPDATE SET n = stock.n + 1"
LAST = 30  # the key that the first transaction holds


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE stock (sku int PRIMARY KEY, n int)", "CREATE TABLE shop AS SELECT 0 AS n")
    node = site.proxy(server)
    clients = [(server if CONTROL else node).wire() for _ in range(LAST)]
    first, second = server.wire(deadlock_timeout="300ms"), server.wire()
    for sku, client in enumerate(clients, 1):
        client.must(UPSERT.format(sku))

    for _ in range(12):
        first.must(f"BEGIN; UPDATE stock SET n = 0 WHERE sku = {LAST}")
        second.must("BEGIN; UPDATE shop SET n = 0")
        began = time.monotonic()
        first.send(Query("UPDATE shop SET n = 1; COMMIT"))  # waits for the second, and looks for a deadlock after 300 ms
        if not until(lambda: server.sql("SELECT FROM pg_locks WHERE NOT granted")):
            raise RuntimeError("the first transaction does not wait")
        time.sleep(max(began + 0.28 - time.monotonic(), 0))
        for sku, client in enumerate(clients, 1):
            client.send(Query(UPSERT.format(sku)))
        time.sleep(0.005)
        second.send(Query(f"UPDATE stock SET n = 0 WHERE sku < {LAST}; COMMIT"))  # needs no key of the first
        replies = [session.read() for session in (first, second, *clients)]
        failed = [reply for reply in replies if not reply.ok]
        expect(not failed, f"two transactions that cannot deadlock with single upserts, and those upserts: {failed}")


main(case)
