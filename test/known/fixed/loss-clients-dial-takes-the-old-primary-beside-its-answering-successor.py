"""A node stalls for a few seconds. Meanwhile the primary crashes, its standby is promoted, and the old primary is restarted. Both answer, yet the node confirms rows on the old one, and stays there, ready.

Who meets it: a VM or container that is frozen through a failover, an old primary that nobody fences, and an application role without pg_monitor (the proxy's has it).
Control: the application's role has pg_monitor too.
"""

import signal
import time

from rig import CONTROL, HOST, Query, expect, main, until


def case(site):
    old = site.postgres(autovacuum="off")
    app = "CREATE ROLE app LOGIN" + (" IN ROLE pg_monitor" if CONTROL else "")
    old.sql("CREATE TABLE t (v text)", "CREATE ROLE proxy LOGIN IN ROLE pg_monitor", app, "GRANT ALL ON t TO app")
    new = old.backup(standby=True).start()
    link = site.relay(new)
    node = site.proxy(f"postgres://proxy@{HOST}:{old.port},{HOST}:{link.port}/postgres?sslmode=disable", "--connect-timeout", "1m")
    client = node.wire(user="app")
    client.must("INSERT INTO t VALUES ('early')")
    assert until(lambda: new.sql("TABLE t"), 60)
    node.signal(signal.SIGSTOP)
    old.stop("immediate")
    new.promote()
    time.sleep(2)  # the server tells the time of a promotion in whole seconds
    old.start()

    def own_login_is_second(direction, data):
        if b"user\0proxy\0" in data:
            until(lambda: "generation=2" in node.log(), 3)
        return True

    link.inspect = own_login_is_second
    client.send(Query("INSERT INTO t VALUES ('late')"))
    node.signal(signal.SIGCONT)
    reply = client.read(timeout=60)
    if old.sql("SELECT FROM t WHERE v = 'late'"):
        stays = not until(lambda: not node.ready() or "generation=3" in node.log(), 6)
        expect(False, f"the row got {reply} and is on the old primary" + ", and 6 s later the node is still ready there" * stays)


main(case)
