"""A standby was promoted for a drill, with a node that shares the state folder, and has been rebuilt. Later the primary's machine fails with its node, and the standby is promoted in earnest. The node that starts refuses the only primary.

Control: the drill's node has a folder of its own.
"""

import signal

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE t (v text)")
    standby = primary.backup(standby=True).start()
    env = {"XDG_STATE_HOME": f"{site.dir}/state"}
    both = f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable"

    def drain(node):
        node.signal(signal.SIGTERM)
        node.process.wait()

    node = site.proxy(primary, env=env)
    standby.promote()  # the drill, whose host is off the list
    drain(site.proxy(standby, env={} if CONTROL else env))
    drain(node)
    standby.stop()
    rebuilt = primary.backup(standby=True)
    rebuilt.port = standby.port
    rebuilt.configure()
    rebuilt.start()
    node = site.proxy(both, env=env)
    node.sql("INSERT INTO t VALUES ('kept')")
    assert until(lambda: rebuilt.sql("TABLE t"), 60)
    node.process.kill()  # the primary's machine fails, with its node
    primary.stop("immediate")
    rebuilt.promote()
    node = site.proxy(both, "--upstream-fenced", env=env, wait=False)
    expect(until(node.ready, 60), f"the node refuses the only primary: {node.get('/readyz')}")
    expect(node.sql("TABLE t") == [("kept",)], "the row is missing")


main(case)
