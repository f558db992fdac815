"""One role's transactions wait for a row's lock, and a few more join them with other texts. Ten other roles' inserts must not each cost a login.

Control: the late ones have the crowd's text.
Found by a model testing new fixes of the pool.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Query, expect, main, until

ROLES = [f"r{n}" for n in range(10)]


def case(site):
    server = site.postgres(fsync="off", max_connections=100)
    server.sql(*[f"CREATE ROLE {role} LOGIN" for role in ("shop", *ROLES)], "CREATE TABLE stock AS SELECT 0 AS n", "CREATE TABLE events (n int)")
    server.sql("GRANT ALL ON stock, events TO PUBLIC")
    node, holder = site.proxy(server), server.wire()
    crowd, late = [node.wire(user="shop") for _ in range(100)], [node.wire(user="shop") for _ in range(5)]
    holder.must("BEGIN; UPDATE stock SET n = 1")
    for client in crowd:
        client.send(Query("BEGIN; UPDATE stock SET n = 2; COMMIT"))
    assert until(lambda: int(server.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'")) >= 70, 60)
    time.sleep(5)
    for n, client in enumerate(late):
        client.send(Query(f"BEGIN; UPDATE stock {'' if CONTROL else f's{n} '}SET n = 2; COMMIT"))
    time.sleep(2)
    writers = [node.wire(user=role, timeout=40) for role in ROLES]

    def write(client):
        for _ in range(50):
            client.must("INSERT INTO events VALUES (1)")
            time.sleep(0.02)

    def logins():
        before = node.count("pgcarpool_backend_dials_total")
        with ThreadPoolExecutor(len(writers)) as threads:
            list(threads.map(write, writers))
        return node.count("pgcarpool_backend_dials_total") - before

    least = min(logins() for _ in range(3))
    expect(least < 50, f"500 inserts of other roles cost {least:.0f} logins")


main(case)
