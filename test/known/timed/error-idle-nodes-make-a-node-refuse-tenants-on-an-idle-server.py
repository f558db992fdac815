"""26 idle nodes share a default server. On one of them 150 tenants, each with a role of its own, send one read. All must be answered.

Control: the one node alone, with max-backends = 4, which is about its share among 26.
Found by a model testing at the limits.
"""

import collections
import time

from rig import CONTROL, Query, expect, main, until

NODES, TENANTS = 26, 150


def case(site):
    server = site.postgres(max_connections=100)
    server.sql("CREATE TABLE plans AS SELECT 1 AS id, 'free' AS name", "GRANT SELECT ON plans TO PUBLIC", *(f"CREATE ROLE t{n} LOGIN" for n in range(TENANTS)))
    node = site.proxy(server, *(["--max-backends", 4] if CONTROL else []))
    tenants = [node.wire(user=f"t{n}") for n in range(TENANTS)]
    if not CONTROL:
        until(lambda: node.count("pgcarpool_backends ") + node.count("pgcarpool_backends{") < 30, 2)
        others = [site.proxy(server, wait=False) for _ in range(NODES - 1)]
        until(lambda: all(other.ready() for other in others), 40)
    time.sleep(8)  # for the nodes to settle their shares
    before, began = node.count("pgcarpool_backend_dials_total"), time.monotonic()
    for client in tenants:
        client.send(Query("SELECT name FROM plans WHERE id = 1"))
    outcomes = collections.Counter(client.read(timeout=50).code or "ok" for client in tenants)
    told = f"{TENANTS} reads got {dict(outcomes)} in {time.monotonic() - began:.1f} s, with {node.count('pgcarpool_backend_dials_total') - before:.0f} logins"
    expect(outcomes == {"ok": TENANTS}, told)
    return told


main(case)
