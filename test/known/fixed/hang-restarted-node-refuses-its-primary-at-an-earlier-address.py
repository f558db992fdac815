"""A node refuses its own primary, with every commit, at a host that it had left for that same server.

The server has a second route, or a shared disk. It returns to its first address while the node is down, or after a crash that follows the move.

Who meets it: two listed addresses of one server or disk.
Control: the node runs throughout, and the server stops cleanly.
"""

from rig import CONTROL, HOST, expect, main, until


def play(site, way):
    server = site.postgres(wal_writer_delay="10s", autovacuum="off")
    first, second = site.relay(server), site.relay(server)
    node = site.proxy(f"postgres://postgres@{HOST}:{first.port},{HOST}:{second.port}/postgres?sslmode=disable", "--upstream-fenced")
    nowhere = site.port()
    server.stop()
    first.target = nowhere
    server.start()
    assert until(lambda: "generation=2" in node.log() and node.ready(), 60)
    if way == "node down":
        node.process.kill()
        node.process.wait()
    server.stop("immediate" if way == "crash" else "fast")
    first.target, second.target = server.port, nowhere
    server.start()
    if way == "node down":
        node.wait = False
        node.start()
    assert until(lambda: node.log().count("found the primary") == 3 or "left it" in node.get("/readyz")[1], 60)
    if way != "node down":  # a running node cannot tell it from a stale copy
        node.use(first)
    return node.log().count("found the primary") < 3


def case(site):
    refused = [way for way in (["plain"] if CONTROL else ["node down", "crash"]) if play(site, way)]
    expect(not refused, f"the node refuses its primary after: {refused}")


main(case)
