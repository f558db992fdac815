"""On a full server, once the node has lost its own idle connection, all clients in role-map stop, and get 57P03 after 10 to 20 s.

The common role's backends are open and idle, and clients that log in as that role go on at full speed. It lasts for as long as the server
is full. The same 57P03 comes after about 3 s while the server refuses the node's own login, as after a change of its password.

Control: the client logs in as the common role itself.
Found by a model testing role-map under faults.
"""

import contextlib
import time

from rig import CONTROL, Refused, expect, main, until

OWN = "FROM pg_stat_activity WHERE usename = 'carpool'"


def case(site):
    server = site.postgres(max_connections=40, superuser_reserved_connections=10)
    server.sql(
        """CREATE ROLE carpool LOGIN; CREATE ROLE app LOGIN; CREATE ROLE pod_1 LOGIN IN ROLE app; CREATE ROLE crowd LOGIN;
        CREATE TABLE orders (note text); GRANT ALL ON orders TO app"""
    )
    node = site.proxy(server.url(user="carpool"), "--role-map", "pod_*=app")
    client, crowd = node.wire(user="app" if CONTROL else "pod_1"), []
    for _ in range(3):
        assert client.must("SELECT current_user, count(*) FROM orders") == [("app", "0")]
    with contextlib.suppress(Refused):
        while True:
            crowd.append(server.wire(user="crowd"))
    operators = [server.wire() for _ in range(6)]  # in reserved places, so the node cannot just take its own back
    client.must("SELECT current_user, count(*) FROM orders")

    operators[0].must(f"SELECT pg_terminate_backend(pid) {OWN}")
    assert until(lambda: not operators[0].must(f"SELECT 1 {OWN}"))
    for _ in range(3):
        began = time.monotonic()
        reply = client.query("SELECT current_user, count(*) FROM orders", timeout=40)
        idle = operators[0].must("SELECT count(*) FROM pg_stat_activity WHERE usename = 'app' AND state = 'idle'")[0][0]
        expect(reply.ok, f"after {time.monotonic() - began:.0f} s, beside {idle} idle backends of its pool, a read got {reply}")


main(case)
