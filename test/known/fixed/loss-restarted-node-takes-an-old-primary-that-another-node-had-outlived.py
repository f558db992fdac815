"""A node that has confirmed rows on the promoted server restarts onto the old primary.

The standby is promoted. A new node is started, which takes it, and then the old node and the old primary are stopped. Both nodes share the state folder.
At any later time all restart, and the old primary is up first. The node takes that, and confirms rows there, which are lost with it.

Control: the old node is stopped before the new one starts.
"""

import signal

from rig import CONTROL, HOST, expect, main, until


def stop(node):
    node.signal(signal.SIGTERM)
    node.process.wait()


def case(site):
    old = site.postgres(autovacuum="off")
    old.sql("CREATE TABLE t (v text)")
    new = old.backup(standby=True).start()
    url, state = f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable", {"XDG_STATE_HOME": f"{site.dir}/state"}
    replaced = site.proxy(url, env=state)
    new.promote()
    if CONTROL:
        stop(replaced)
    node = site.proxy(url, env=state, use=new)
    stop(replaced)
    old.stop()
    node.sql("INSERT INTO t VALUES ('first')")
    assert new.sql("TABLE t")

    stop(node)  # any time later, all machines restart, and the old primary is up first
    new.stop()
    old.start()
    node.wait = False
    node.start()
    assert until(lambda: node.ready() or node.awaits_operator(), 60)
    if node.ready():
        node.sql("INSERT INTO t VALUES ('second')")
    expect(not old.sql("TABLE t"), f"the restarted node has confirmed a row on the older timeline, which has {old.sql('TABLE t')}")


main(case)
