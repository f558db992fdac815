"""A node finds that it has been using an old primary, and /readyz says that it uses neither host. But the clients of a process from before an UPGRADE go on having rows confirmed on the old one.

Who meets it: an old primary that nobody fences, on a node that has been upgraded and still has its pooled clients.
Control: no UPGRADE.
"""

import time

from rig import CONTROL, HOST, expect, main, until


def case(site):
    old = site.postgres(autovacuum="off")
    old.sql("CREATE TABLE t (v text)", "CREATE ROLE proxy LOGIN IN ROLE pg_monitor")
    new = old.backup(standby=True).start()
    old.stop("immediate")
    new.promote()
    new.sql("CHECKPOINT")
    new.stop()
    old.start()
    node = site.proxy(f"postgres://proxy@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable", "--admin-users", "postgres", use=old)
    client = node.wire()
    client.must("INSERT INTO t VALUES ('early')")
    if not CONTROL:
        node.console("UPGRADE")
    new.start()
    assert until(node.awaits_operator, 60), node.get("/readyz")
    began, confirmed = time.monotonic(), 0
    while time.monotonic() < began + 30:
        if not client.query("INSERT INTO t VALUES ('late')", timeout=2).ok:
            return
        confirmed += 1
        time.sleep(0.1)
    lost = old.value("SELECT count(*) FROM t WHERE v = 'late'")
    expect(
        False,
        f"/readyz says that neither host is used, yet {confirmed} rows were confirmed in the next 30 s; the old primary has {lost}, the true one {len(new.sql('TABLE t'))}",
    )


main(case)
