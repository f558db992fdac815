"""The server is full, and the node has lost its own connection. A client in own-backend must get its answers, which the node holds until they are durable.

Control: the role is not in own-backend.
Found by a model testing own-backend under faults.
"""

import contextlib

from rig import CONTROL, Refused, expect, main, until

OWN = "FROM pg_stat_activity WHERE usename = 'carpool'"


def case(site):
    server = site.postgres(max_connections=40, superuser_reserved_connections=10)
    server.sql("CREATE ROLE carpool LOGIN; CREATE ROLE legacy LOGIN; CREATE ROLE crowd LOGIN; CREATE TABLE orders (note text); GRANT ALL ON orders TO legacy")
    node = site.proxy(server.url(user="carpool"), *([] if CONTROL else ["--own-backend", "legacy"]))
    direct, proxied, crowd = server.wire(user="legacy"), node.wire(user="legacy"), []
    for _ in range(3):
        proxied.must("SELECT count(*) FROM orders")
    with contextlib.suppress(Refused):
        while True:
            crowd.append(server.wire(user="crowd"))
    operators = [server.wire() for _ in range(6)]  # in reserved places, so the node cannot just take its own back
    proxied.must("SELECT count(*) FROM orders")

    operators[0].must(f"SELECT pg_terminate_backend(pid) {OWN}")
    assert until(lambda: not operators[0].must(f"SELECT 1 {OWN}"))
    direct.must("SELECT count(*) FROM orders")
    for _ in range(3):
        reply = proxied.query("SELECT count(*) FROM orders", timeout=12)
        expect(reply.ok, f"a direct read is answered at once, and one on an own backend is after 12 s: {reply}")


main(case)
