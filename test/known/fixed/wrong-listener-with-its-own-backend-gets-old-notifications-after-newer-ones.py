"""A listener in own-backend, busy during one bulk update and in a transaction during the next, got the older notifications after the newer ones.

Control: the role is not in own-backend.
Found by a model testing transactions and PostgreSQL 19.
"""

import time

from rig import CONTROL, expect, main

ITEMS = 8000
UPDATE = "WITH changed AS (UPDATE items SET price = {} RETURNING *) SELECT count(tell(id, price)) FROM (SELECT * FROM changed ORDER BY id {}) sorted"


def stale_items(server, endpoint):
    """Returns how many items have an old price by their last notification."""
    writer, listener = server.wire(), endpoint.wire()
    listener.must("LISTEN prices")
    writer.must(UPDATE.format(10, "ASC"))
    time.sleep(0.5)  # it is busy
    heard = listener.query("BEGIN").notifications
    heard += listener.query("SELECT count(*) FROM items").notifications
    writer.must(UPDATE.format(20, "DESC"))
    heard += listener.query("COMMIT").notifications
    while len(heard) < 2 * ITEMS and (more := listener.read("A", timeout=5).notifications):
        heard += more
    listener.close()
    assert len(heard) == 2 * ITEMS, len(heard)
    cache = dict(payload.split()[:2] for _, payload in heard)
    return sum(price != "20" for price in cache.values())


def case(site):
    server = site.postgres()
    server.sql(
        f"CREATE TABLE items (id int PRIMARY KEY, price int); INSERT INTO items SELECT generate_series(1, {ITEMS}), 0",
        "CREATE FUNCTION tell(id int, price int) RETURNS void LANGUAGE sql RETURN pg_notify('prices', concat_ws(' ', id, price, repeat('.', 2000)))",
    )
    node = site.proxy(server, *(() if CONTROL else ("--own-backend", "postgres")))
    assert stale_items(server, server) == 0
    for _ in range(3):
        stale = stale_items(server, node)
        expect(stale == 0, f"by its last notification, each of {stale} items has its old price; directly none has")


main(case)
