"""A node stays for ever on an old primary, and confirms rows there, if the true primary comes up a little later from a crash.

After a failover the power fails. When it returns, the old primary is up two seconds before the true one, and a new node (a new pod) takes it.
Nothing is written meanwhile. The node then reaches the true primary, which has the later timeline and all commits, and never moves to it.
Nodes that start later use the true one, so the rows are split.

Who meets it: ordinary faults. A REGRESSION: 30c8bcd7 moves to the true primary within 2 s.
Control: the true primary had been shut down cleanly.
"""

import time

from rig import CONTROL, HOST, expect, main, until


def case(site):
    old = site.postgres(autovacuum="off")
    old.sql("CREATE TABLE t (v int)")
    new = old.backup(standby=True).start()
    old.stop()
    new.promote()
    new.sql(*["INSERT INTO t VALUES (1)"] * 100, "CHECKPOINT")
    new.stop("fast" if CONTROL else "immediate")  # the power fails
    old.start()  # and when it returns, the old primary is up first
    node = site.proxy(
        f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable", env={"XDG_STATE_HOME": f"{site.dir}/state"}, wait=False
    )
    time.sleep(2)
    new.start()
    assert until(lambda: "both take writes" in node.get("/readyz")[1] or node.taken(), 60)
    if not node.taken():
        node.use(new)
    until(node.ready, 60)
    node.sql(*["INSERT INTO t VALUES (2)"] * 10)
    kept = new.value("SELECT count(*) FROM t WHERE v = 2")
    expect(kept == "10", f"10 rows were confirmed after the true primary came up, and it has {kept}; the old one has {old.value('SELECT count(*) FROM t')}")


main(case)
