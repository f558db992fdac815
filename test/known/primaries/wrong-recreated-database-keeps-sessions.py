"""A client outlives the replacement of its database, and currval() then gives it the ID of another client's row in the new one.

Control: the database is not replaced.
"""

from rig import CONTROL, expect, main

MINE = "SELECT coalesce((SELECT who FROM orders WHERE id = currval('orders_id_seq')), 'nobody')"


def case(site):
    server = site.postgres()
    server.sql("CREATE DATABASE seed")
    server.sql("CREATE TABLE orders (id serial PRIMARY KEY, who text)", database="seed")
    server.sql("CREATE DATABASE shop TEMPLATE seed")
    node = site.proxy(server)

    def play(endpoint):
        server.sql("TRUNCATE orders RESTART IDENTITY", database="shop")
        alice = endpoint.wire(database="shop")
        alice.must("INSERT INTO orders (who) VALUES ('alice')")
        if not CONTROL:
            server.sql("DROP DATABASE shop WITH (FORCE)", "CREATE DATABASE shop TEMPLATE seed")
        server.sql("INSERT INTO orders (who) VALUES ('bob')", database="shop")
        return alice.query(MINE)

    direct, proxied = play(server), play(node)
    if direct.ok != CONTROL:
        raise RuntimeError(f"a direct client got {direct}")
    expect(proxied.rows == direct.rows, f"whose row alice's currval() names: direct {direct}, through the proxy {proxied}")


main(case)
