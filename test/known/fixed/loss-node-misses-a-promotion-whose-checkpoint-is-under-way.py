"""A running node that misses a promotion for a second stays on the old primary for ever, and confirms rows there.

The primary crashes, the standby is promoted, and the old primary is restarted, while the node's link to the standby is briefly down. The node takes the old one.
The link heals before anything has been written there. The node sees the later timeline with all commits, and does not move, then or later.

Who meets it: an ordinary fault, with an unfenced old primary. A REGRESSION: 30c8bcd7 moves. f9b920d fails too.
Control: the promoted server is given a CHECKPOINT at once.
"""

import time

from rig import CONTROL, HOST, expect, main, until


def case(site):
    old = site.postgres(autovacuum="off")
    old.sql("CREATE TABLE t (v int)")
    new = old.backup(standby=True).start()
    old.sql("CREATE TABLE load AS SELECT generate_series(1, 200000)")
    until(lambda: new.value("SELECT to_regclass('load')"), 60)
    link = site.relay(new)
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{link.port}/postgres?sslmode=disable", env={"XDG_STATE_HOME": f"{site.dir}/state"})
    link.inspect = lambda *_: False
    old.stop("immediate")
    new.promote()
    new.sql(*["INSERT INTO t VALUES (1)"] * 100, "CHECKPOINT" if CONTROL else "SELECT")
    old.start()
    assert until(lambda: len(node.taken()) == 2 or node.awaits_operator(), 60)
    time.sleep(1)
    link.inspect = lambda *_: True
    assert until(lambda: f"{link.port} has been promoted" in node.get("/readyz")[1] or "both take" in node.get("/readyz")[1] or len(node.taken()) > 1, 60)
    if len(node.taken()) == 1:
        node.use(link)
    until(node.ready, 60)
    node.sql(*["INSERT INTO t VALUES (2)"] * 10)
    kept = new.value("SELECT count(*) FROM t WHERE v = 2")
    expect(kept == "10", f"10 rows were confirmed after the link had healed, and the true primary has {kept}")


main(case)
