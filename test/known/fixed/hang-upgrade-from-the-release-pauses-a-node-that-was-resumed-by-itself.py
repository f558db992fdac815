"""A node of 0.4.0 works, after PAUSE ALL NODES and a plain RESUME. The order is still in the database, perhaps weeks later.
UPGRADE succeeds, and the node is now paused for all new clients, until somebody sends RESUME.

Control: the first process is of the new version too.
Found by a model testing the upgrade from the last release.
"""

import os

import rig
from rig import CONTROL, Skip, expect, main

NEW, OLD = rig.PGCARPOOL, os.environ.get("PGCARPOOL_OLD", "")


def case(site):
    if not os.path.exists(OLD):
        raise Skip("PGCARPOOL_OLD does not name the program of 0.4.0")
    server = site.postgres()
    server.sql("CREATE TABLE t (v int)")
    program = rig.PGCARPOOL = f"{site.dir}/program"
    os.symlink(NEW if CONTROL else OLD, program)
    node = site.proxy(server)
    node.console("PAUSE ALL NODES")
    node.console("RESUME")
    node.sql("INSERT INTO t VALUES (1)")
    os.unlink(program)
    os.symlink(NEW, program)
    node.console("UPGRADE")
    reply = node.wire().query("INSERT INTO t VALUES (2)", timeout=20)
    expect(reply.ok, f"after UPGRADE an insert gave {reply}, and /readyz {node.get('/readyz')}")


main(case)
