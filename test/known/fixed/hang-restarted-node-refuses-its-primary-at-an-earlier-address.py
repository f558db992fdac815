"""A restarted node refuses its own primary, with every commit, at a host that it had left for that same server.

The server has a second route, or a shared disk. It returns to its first address while the node is down.

Control: it stays at the second.
"""

from rig import CONTROL, HOST, expect, main, until


def case(site):
    server = site.postgres()
    first, second, nowhere = site.relay(server), site.relay(server), site.port()
    node = site.proxy(f"postgres://postgres@{HOST}:{first.port},{HOST}:{second.port}/postgres?sslmode=disable", "--upstream-fenced")
    server.stop()
    first.target = nowhere
    server.start()
    assert until(lambda: "generation=2" in node.log() and node.ready(), 60)
    node.process.kill()
    node.process.wait()
    server.stop()
    if not CONTROL:
        first.target, second.target = server.port, nowhere
    server.start()
    node.wait = False
    expect(until(node.start().ready, 60), f"the node refuses its primary: {node.get('/readyz')}")


main(case)
