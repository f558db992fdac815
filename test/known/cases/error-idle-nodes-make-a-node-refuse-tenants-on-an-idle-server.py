"""26 nodes share a default server, and all are idle. On one of them 150 tenants, each with a role of its own, send one read. The node serves about
four a second and leaves its backends idle in between. After 30 s the rest get 53300. The same node with as few backends, but alone, serves all in seconds.

The same wait is a cause of the tails of large fleets. With three time zones at login and one function that bars lending, 26 nodes under a light load
answered reads in 400 to 700 ms at the median, and with more zones or paths that grows by half a second for each.

Who meets it: a fleet of sidecars or many small nodes, with more roles, databases or sets of startup parameters than a node has backends.
  A turn is 20 ms for each node, so with 100 nodes one backend serves 15 pools in 30 s.
Control: the one node alone, with max-backends = 4, which is about its share among 26.
Cause: pool/ledger/turn.go, leastTurn and hasHadTurn. No backend makes way before it is (nodes - 1) x 20 ms old, although it is idle, its pool
  has nothing waiting, the other nodes open no backends, and logins are quick.
Fix to consider: space logins by what the server is seen to spend on them (loginsAreSlow, or the other nodes' rates in the census) and not by
  the number of nodes, and shorten a turn as the oldest request nears backend-wait.
Shows by chance.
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
