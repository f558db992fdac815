"""A server on a shared or mirrored disk moves to the second host, and later back. The node follows it there, but back only on the operator's word.

At a host that the node has left, it looks the same as a stale copy that has got ahead.

Who meets it: each second failover of DRBD or a SAN with both hosts listed.
Control: it moves on to a third host.
"""

from rig import CONTROL, HOST, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v int)")
    ports = [server.port, site.port(), site.port()]
    node = site.proxy("postgres://postgres@" + ",".join(f"{HOST}:{port}" for port in ports) + "/postgres?sslmode=disable", "--upstream-fenced")
    for found, port in (2, ports[1]), (3, ports[2 if CONTROL else 0]):
        node.sql("INSERT INTO t VALUES (1)")
        server.stop()
        server.port = port
        server.configure()
        server.start()
        if port == ports[0]:
            expect(until(lambda: "has left it" in node.get("/readyz")[1], 60), f"the node does not ask: {node.get('/readyz')}")
            node.use(server)
        followed = until(lambda found=found: node.log().count("found the primary") == found and node.ready(), 60)
        expect(followed, f"/readyz is {node.get('/readyz')}")


main(case)
