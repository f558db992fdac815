"""One role's crowd waits behind a REINDEX, and one more of its clients reads the same table by another text. A role in another database must be served.

Control: the further read has the crowd's text.
Found by a model testing new fixes of the pool.
"""

import os
import time

from rig import CONTROL, Query, expect, main, until

HOW = os.environ.get("HOW", "reindex")  # or partition, or slow


def case(site):
    server = site.postgres(max_connections=100)
    server.sql("CREATE ROLE shop LOGIN", "CREATE ROLE billing LOGIN", "CREATE DATABASE billing OWNER billing")
    if HOW == "partition":
        server.sql("CREATE TABLE orders (id int PRIMARY KEY, note text) PARTITION BY RANGE (id)", "CREATE TABLE o1 PARTITION OF orders DEFAULT")
    else:
        server.sql("CREATE TABLE orders (id int PRIMARY KEY, note text)")
    server.sql("GRANT SELECT ON orders TO shop")
    server.sql("CREATE TABLE invoices AS SELECT 1 AS id", user="billing", database="billing")
    node = site.proxy(server, "--max-backends=20", "--backend-wait=12s")
    crowd, late = [node.wire(user="shop") for _ in range(40)], node.wire(user="shop")
    usual = "SELECT note FROM orders WHERE id = 1"
    for client in crowd:
        client.must(usual)
    upkeep = server.wire()
    upkeep.must("BEGIN; " + {"reindex": "REINDEX TABLE orders", "partition": "TRUNCATE o1", "slow": "LOCK orders"}[HOW])
    for client in crowd:
        client.send(Query(usual))

    def blocked():
        return int(server.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"))

    assert until(lambda: blocked() >= 3, 30)
    time.sleep(3)  # the pool is jammed after a second
    before = blocked()
    late.send(
        Query(
            usual
            if CONTROL
            else "SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 100000) b"
            if HOW == "slow"
            else "SELECT count(*) FROM orders"
        )
    )
    until(lambda: blocked() > before, 2)
    sent = time.monotonic()
    reply = node.wire(user="billing", database="billing").query("SELECT id FROM invoices", timeout=40)
    waited = time.monotonic() - sent
    told = f"another role's read in another database got {reply} after {waited:.1f} s; {before} and then {blocked()} backends were blocked"
    expect(reply.ok and waited < 4, told)
    return told


main(case)
