"""The whole server has deadlock_timeout = 200 ms, as is often set for log_lock_waits. A batch of upserts holds some clients' keys while it
waits for another's, and closes a deadlock that ends an application's transaction with 40P01. Single upserts cannot close it.

Who meets it: plain use, rarely. It shows on 30c8bcd7 and f9b920d too.
Control: deadlock_timeout has its default of a second.
"""

import time

from rig import CONTROL, Query, expect, main, until

UPSERT = "INSERT INTO stock (sku, n) VALUES ({}, 1) ON CONFLICT (sku) DO UPDATE SET n = stock.n + 1"
LAST = 30  # the key that the first transaction holds
TIMEOUT = 1000 if CONTROL else 200


def case(site):
    def upsert_all():
        return [client.send(Query(UPSERT.format(sku))) for sku, client in enumerate(clients, 1)]

    server = site.postgres(deadlock_timeout=TIMEOUT)
    server.sql("CREATE TABLE stock (sku int PRIMARY KEY, n int)", "CREATE TABLE shop AS SELECT 0 AS n")
    node = site.proxy(server)
    clients, first, second = [node.wire() for _ in range(LAST)], server.wire(), server.wire()
    for _ in range(12):
        time.sleep(1.2)  # until the node no longer takes the table for blocked
        assert all(client.read().ok for client in upsert_all())
        first.must(f"BEGIN; UPDATE stock SET n = 0 WHERE sku = {LAST}")
        second.must("BEGIN; UPDATE shop SET n = 0")
        began = time.monotonic()
        first.send(Query("UPDATE shop SET n = 1; COMMIT"))  # waits for the second, and then looks for a deadlock
        assert until(lambda: server.sql("SELECT FROM pg_locks WHERE NOT granted"))
        time.sleep(max(began + TIMEOUT / 1000 - 0.07 - time.monotonic(), 0))
        upsert_all()
        time.sleep(0.03)
        second.send(Query(f"UPDATE stock SET n = 0 WHERE sku < {LAST}; COMMIT"))  # needs no key of the first
        failed = [reply for reply in [session.read() for session in (first, second, *clients)] if not reply.ok]
        expect(not failed, f"two transactions that cannot deadlock with single upserts, and those upserts: {failed}")


main(case)
