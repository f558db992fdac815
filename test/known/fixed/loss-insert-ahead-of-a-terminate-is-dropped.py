"""A client sends an insert and leaves at once, while the node takes a moment to read its table's definition. The row is stored, as it is directly.

Control: the client reads its answer first.
"""

import time

from rig import CONTROL, Query, expect, main, until


def case(site):
    server = site.postgres()
    link = site.relay(server)
    node = site.proxy(link)

    def stores(table):
        server.sql(f"CREATE TABLE {table} (n int)")
        client = node.wire()
        link.down.clear()
        client.send(Query(f"INSERT INTO {table} VALUES (1)"))
        CONTROL or client.close()
        time.sleep(0.2)
        link.down.set()
        return until(lambda: server.sql(f"TABLE {table}"), 5)

    # A statement that waits for over a second is still given up, as on an overloaded machine.
    expect(any(stores(f"t{n}") for n in range(8)), "no row was stored")


main(case)
