"""On a full server, once the node has lost its own idle connection, each statement of a client in own-backend takes 40 to 70 s.

The client has its backend, and that has answered at once. The node holds the answer back, also that of SELECT 1, while it waits for a
connection of its own. Direct clients, and clients that share backends, go on at full speed. It lasts for as long as the server is full.

Control: the role is not in own-backend.
Cause: an owner has no check behind its transactions, so each request goes to `Barrier.Secure` (internal/upstream/barrier/barrier.go).
Its look waits 10 s for an own backend, and then its commit 30 s, or 60 s behind another's round. Only then does `awaitBarrier` in
internal/session/commit.go fall back on the client's backend (`SecureBy`), though the pool knows all along that the server is full.
Shows by chance.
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
