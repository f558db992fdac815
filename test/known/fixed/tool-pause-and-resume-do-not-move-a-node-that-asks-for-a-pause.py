"""A node says "to move there on purpose, PAUSE the node". psql -c PAUSE -c RESUME succeeds, and the node stays down.

The cluster at the node's address has been replaced, as by pg_upgrade, while this node was not paused. PAUSE and RESUME both
succeed, but the node moves only if one of its paced dials happens to begin between them: every 0.1 s at first, and up to every
second in an outage of 30 s. A script that does this on each node leaves most of them refusing all clients.

Control: RESUME waits until the node has found the server.
"""

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    node.console("PAUSE; RESUME")  # the first pause after a start is slower
    for generation in 2, 3, 4:  # a dial may fall within the pause by chance
        old, server = server, site.postgres()
        old.stop()
        server.stop()
        server.port = old.port
        server.configure()
        server.start()
        if not until(lambda: "PAUSE the node" in node.get("/readyz")[1], 60):
            raise RuntimeError("the node does not ask for a pause")
        console = node.wire(database="pgcarpool")
        console.must("PAUSE")
        if CONTROL:
            until(lambda generation=generation: f"pgcarpool_primary_generation {generation}" in node.get("/metrics")[1])
            console = node.wire(database="pgcarpool")
        console.must("RESUME")
        expect(until(node.ready, 60), f"after PAUSE and RESUME: {node.get('/readyz')[1]}")


main(case)
