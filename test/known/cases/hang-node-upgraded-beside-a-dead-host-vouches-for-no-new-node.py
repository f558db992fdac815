"""A new node waits for an operator beside a dead host, although another node with the same upstream is using the primary.

A listed standby is down. The running node is upgraded from 0.3.1, as the changelog says, and goes on serving. From then on any node that is
started or replaced stays unready until somebody sends USE, so a rolling restart takes out one node after the other.
The same follows a RELOAD that lists a standby which is not built yet, and any start or failover by upstream-fenced.

Who meets it: whoever upgrades while a listed host is down, and then restarts a node.
Control: the running node was started as 0.4.0, and is upgraded likewise.
Cause: `mayTestify` in internal/upstream/primary/witness.go needs `Memory.Covers` to have every host. `Recall` gets none from 0.3.1, and `note` adds only hosts that answer.
Fix to consider: say so in the manual and the changelog, and have /readyz, the log or `check` of the running node warn that it vouches for nobody.
Found by a model testing the operator's tools.
"""

import os
import time

from rig import CONTROL, HOST, PGCARPOOL, Node, Skip, expect, main, until


def case(site):
    if not (old := os.environ.get("PGCARPOOL_OLD")):
        raise Skip("PGCARPOOL_OLD does not name the previous release")
    primary = site.postgres()
    standby = primary.backup(standby=True).start()
    url = f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable"
    running, path = Node(site, url, ()), f"{site.dir}/pgcarpool"
    os.symlink(PGCARPOOL if CONTROL else os.path.abspath(old), path)
    running.command[0] = path
    running.start()
    time.sleep(3)
    standby.stop()

    os.remove(path)
    os.symlink(PGCARPOOL, path)
    running.console("UPGRADE")
    time.sleep(3)
    running.sql("CREATE TABLE t ()")
    new = site.proxy(url, wait=False)
    expect(until(new.ready, 10), f"the upgraded node's /readyz is {running.get('/readyz')[0]}, and the new one's says: {new.get('/readyz')[1]}")


main(case)
