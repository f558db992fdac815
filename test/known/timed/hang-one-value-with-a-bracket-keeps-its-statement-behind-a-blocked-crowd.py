"""Readers of a locked table fill the budget. A read of another table must go past them, also with a bracket in a value.

Control: the value has no bracket.
Found by a model testing new fixes of the pool.
"""

import time

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres(max_connections=100)
    server.sql("CREATE TABLE orders (id int PRIMARY KEY, note text)", "CREATE TABLE users AS SELECT 1 AS id, 'ann' AS name")
    node = site.proxy(server)
    crowd, odd, usual, migration = [node.wire() for _ in range(120)], node.wire(), node.wire(), server.wire()
    for client in crowd:
        client.must("SELECT note FROM orders WHERE id = 1")
    migration.must("BEGIN; LOCK orders")
    for client in crowd:
        client.send(Query("SELECT note FROM orders WHERE id = 1"))
    assert until(lambda: int(server.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'")) >= 70, 60)
    time.sleep(3)
    read = "SELECT id FROM users WHERE name = '{}'".format
    assert usual.query(read("ann"), timeout=10).ok
    first = odd.query(read("none" if CONTROL else "(none)"), timeout=5)
    second = usual.query(read("ann"), timeout=5)
    expect(first.ok and second.ok, f"the read with a bracket got {first}, and then another client's plain one {second}")


main(case)
