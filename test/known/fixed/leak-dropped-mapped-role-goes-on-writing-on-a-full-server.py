"""A pinned client in role-map goes on writing as the common role, with no limit, after its own role has been dropped.

The server is full, and the node has lost its own idle connection. The warden then cannot ask who is still a member. That stops each new
lease, but a client that has a backend needs none: one that is pinned, as by pg_backend_pid(), a temporary table or an advisory lock.
Nothing ends it when the polls fail. The same should hold while the server refuses the node's own login; that was not tried.

Control: the node keeps its own connection.
Found by a model testing role-map under faults.
"""

import contextlib

from rig import CONTROL, Refused, expect, main, until

OWN = "FROM pg_stat_activity WHERE usename = 'carpool'"


def case(site):
    server = site.postgres(max_connections=40, superuser_reserved_connections=10)
    server.sql(
        """CREATE ROLE carpool LOGIN; CREATE ROLE app LOGIN; CREATE ROLE pod_1 LOGIN IN ROLE app; CREATE ROLE crowd LOGIN;
        CREATE TABLE orders (note text); GRANT ALL ON orders TO app"""
    )
    node = site.proxy(server.url(user="carpool"), "--role-map", "pod_*=app", "--backend-wait=3s")
    client, crowd = node.wire(user="pod_1"), []
    assert client.must("SELECT current_user, pg_advisory_lock(1)")[0][0] == "app"
    for _ in range(3):
        client.must("INSERT INTO orders VALUES ('allowed')")
    with contextlib.suppress(Refused):
        while True:
            crowd.append(server.wire(user="crowd"))
    operators = [server.wire() for _ in range(6)]  # in reserved places, so the node cannot just take its own back
    if not CONTROL:
        operators[0].must(f"SELECT pg_terminate_backend(pid) {OWN}")
        assert until(lambda: not operators[0].must(f"SELECT 1 {OWN}"))

    operators[0].must("DROP ROLE pod_1")
    reply = client.query("INSERT INTO orders VALUES ('dropped')", timeout=120)
    expect(not operators[0].must("SELECT FROM orders WHERE note = 'dropped'"), f"an insert that was sent after DROP ROLE is stored: {reply}")


main(case)
