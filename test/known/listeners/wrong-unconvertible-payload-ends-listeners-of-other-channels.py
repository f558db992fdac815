"""A payload that LATIN1 cannot hold ends all of a database's LATIN1 listeners, also those that listen on other channels only.

Control: the payload can be converted.
"""

import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)

    def play(endpoint):
        chat, orders = endpoint.wire(client_encoding="LATIN1"), endpoint.wire(client_encoding="LATIN1")
        chat.must("LISTEN chat")
        orders.must("LISTEN orders")
        server.sql(f"NOTIFY chat, '{'café' if CONTROL else '5 €'}'")
        time.sleep(0.5)
        server.sql("NOTIFY orders, 'order 1'")
        reply = orders.read(upto="A", timeout=5)
        return reply.notifications, reply.code, reply.end

    direct = play(server)
    if direct[0] != [("orders", "order 1")]:
        raise RuntimeError(f"a direct client got {direct}")
    same(direct, play(node), "what the listener on the other channel gets")


main(case)
