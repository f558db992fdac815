"""A node that has been paused by PAUSE resumes by itself when it is moved to another cluster, and its clients commit there.

The new cluster has once had PAUSE ALL NODES and RESUME ALL NODES, as in a rehearsal of the move with a spare node. That RESUME stays in its
catalog. The production node gets PAUSE, the new host and RELOAD. It reads the old RESUME as a new order, and opens at once, before the operator
has finished with the new cluster (its sequences, say, or the last of its rows), and while other nodes may still write to the old one.

Control: the new cluster has had no order.
Found by a model testing the operator's tools.
"""

import time

from rig import CONTROL, PGCARPOOL, Node, expect, main, until


def case(site):
    old, new = site.postgres(), site.postgres()
    for server in old, new:
        server.sql("CREATE TABLE t (v int)")
    if not CONTROL:
        spare = site.proxy(new)
        spare.console("PAUSE ALL NODES")
        spare.console("RESUME ALL NODES")
        spare.process.terminate()

    config = site.write("node.toml", f'upstream = "{old.url()}"\n')
    node = Node(site, "", ())
    node.command = [PGCARPOOL, "serve", "--config", config, *node.command[-4:]]
    node.start().sql("INSERT INTO t VALUES (0)")
    time.sleep(1)

    node.console("PAUSE")
    site.write("node.toml", f'upstream = "{new.url()}"\n')
    node.console("RELOAD")
    until(lambda: node.count("pgcarpool_primary_generation") == 2)
    time.sleep(1)
    confirmed = node.wire().query("INSERT INTO t VALUES (1)", timeout=3).ok
    expect(not confirmed, f"a row was confirmed after PAUSE and before any RESUME; /readyz is {node.get('/readyz')[0]}")


main(case)
