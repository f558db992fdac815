"""A restarted node takes the old primary although the promoted one answers, and confirms rows there.

Two nodes list both hosts and share the state folder, as two of one user do by default. The standby is promoted, the old primary still runs, and the operator
moves the nodes as the manual and the node's own error say: "restart the node". The first takes the promoted server. The second, restarted, takes the OLD
one, and stays. The rows are split, and those on the old primary are lost with it.

Control: each node has its own folder.
"""

import signal

from rig import CONTROL, HOST, expect, main, until


def restart(node, primary):
    node.signal(signal.SIGTERM)
    node.process.wait()
    node.wait = False
    node.start()
    assert until(lambda: node.ready() or node.awaits_operator(), 60)
    if not node.ready():
        node.use(primary)


def case(site):
    old = site.postgres(autovacuum="off")
    old.sql("CREATE TABLE t (v text)")
    new = old.backup(standby=True).start()
    url = f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable"
    state = None if CONTROL else {"XDG_STATE_HOME": f"{site.dir}/state"}
    a, b = site.proxy(url, env=state), site.proxy(url, env=state)
    new.promote()
    restart(a, new)
    a.sql("INSERT INTO t VALUES ('a')")
    restart(b, new)
    b.sql("INSERT INTO t VALUES ('b')")
    restart(a, new)
    a.sql("INSERT INTO t VALUES ('a again')")
    rows = "SELECT string_agg(v, ', ' ORDER BY v) FROM t"
    expect(
        old.value(rows) is None,
        f"after a rolling restart, the promoted server has the rows of [{new.value(rows)}], and the old primary those of [{old.value(rows)}]",
    )


main(case)
