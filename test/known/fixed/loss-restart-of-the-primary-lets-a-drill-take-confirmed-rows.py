"""A running node leaves its working primary for a drill's server that lacks rows which this node has confirmed, if the primary was restarted since.

The standby's host is down. Ten rows are confirmed. The primary is restarted, as for a setting. Then the standby's host comes back cut off from the others,
is promoted in a drill and gets 100 test writes. When the node reaches it, it moves there, and the ten rows are gone.

Who meets it: a drill beside a primary that has been quiet since its restart. A REGRESSION: 30c8bcd7 stays.
Control: the primary is not restarted.
"""

import time

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE t (v int)")
    standby = primary.backup()
    open(f"{standby.data}/standby.signal", "w").close()  # it cannot reach the primary
    link = site.relay(standby)
    link.inspect = lambda *_: False
    node = site.proxy(
        f"postgres://postgres@{HOST}:{primary.port},{HOST}:{link.port}/postgres?sslmode=disable", env={"XDG_STATE_HOME": f"{site.dir}/state"}, use=primary
    )
    node.sql(*["INSERT INTO t VALUES (2)"] * 10, "SELECT pg_sleep(1)")
    if not CONTROL:
        primary.stop()
        primary.start()
        assert until(node.awaits_operator, 60)
        node.use(primary)
    time.sleep(2)
    standby.start().promote()
    standby.sql(*["INSERT INTO t VALUES (1)"] * 100, "CHECKPOINT")
    link.inspect = lambda *_: True
    node.resists(link, primary)
    until(node.ready)
    left = node.value("SELECT count(*) FROM t WHERE v = 2")
    expect(left == "10", f"of 10 confirmed rows, the node now reads {left}")


main(case)
