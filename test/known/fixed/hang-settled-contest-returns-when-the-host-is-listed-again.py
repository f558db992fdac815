"""A node has refused two primaries. The operator takes the wrong one out of upstream, as told, and the node works. When that host has been wiped and is listed again, the RELOAD takes the node down, with the old complaint.

Control: the node never meets the rival.
"""

import shutil

from rig import CONTROL, HOST, Node, expect, main, until


def case(site):
    old = site.postgres(autovacuum="off")
    old.sql("CREATE TABLE t (v text)", "CREATE ROLE proxy LOGIN IN ROLE pg_monitor")
    new = old.backup(standby=True).start()
    old.stop("immediate")
    new.promote()
    new.sql("CHECKPOINT")
    new.stop()
    old.start()

    def listing(*servers):
        hosts = ",".join(f"{HOST}:{server.port}" for server in servers)
        return site.write("node.toml", f'upstream = "postgres://proxy@{hosts}/postgres?sslmode=disable"\nadmin-users = ["postgres"]\n')

    node = Node(site, listing(old, new), [])
    node.command[node.command.index("--upstream")] = "--config"
    node.start(use=old)
    client, console = node.wire(), node.wire(database="pgcarpool")
    client.must("INSERT INTO t VALUES ('early')")
    if not CONTROL:
        new.start()
        assert until(node.awaits_operator, 60)
        new.stop()
    listing(old)
    console.must("RELOAD")
    assert until(node.ready, 60)
    client.must("INSERT INTO t VALUES ('settled')")
    shutil.rmtree(new.data)
    listing(old, new)
    console.must("RELOAD")
    until(lambda: not node.ready(), 2)
    reply = client.query("INSERT INTO t VALUES ('late')", timeout=60)
    expect(reply.ok, f"after the reload a row got {reply}, and /readyz is {node.get('/readyz')}")


main(case)
