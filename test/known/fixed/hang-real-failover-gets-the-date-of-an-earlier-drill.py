"""A standby was promoted for a drill, and has been rebuilt. Then the primary fails and the standby is promoted in earnest, with all commits. The node refuses it for good: "promoted beside the working primary".

Who meets it: a proxy role without pg_monitor, if the node has not seen the rebuilt host answer as a standby: it has hot_standby off, as here, or was off the list meanwhile.
Control: no drill.
"""

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres(autovacuum="off", hot_standby="off", log_connections="on")
    primary.sql("CREATE TABLE t (v text)", "CREATE ROLE proxy LOGIN")
    standby = primary.backup(standby=True).start()
    node = site.proxy(f"postgres://proxy@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable", "--upstream-fenced")
    if not CONTROL:
        standby.promote()
        assert until(lambda: "authorized: user=proxy" in standby.log(), 60)
        node.resists(standby, primary, 60)
    ticks = iter(range(10**6))
    until(lambda: not node.sql(f"INSERT INTO t VALUES ({next(ticks)})", "SELECT"), 5, 0.2)  # the primary works for 5 s more
    standby.stop()
    rebuilt = primary.backup(standby=True)
    rebuilt.port = standby.port
    rebuilt.configure()
    rebuilt.start()
    assert until(lambda: primary.sql("SELECT FROM pg_stat_replication WHERE state = 'streaming'"), 60)
    primary.stop()
    assert until(lambda: not node.ready(), 60)
    rebuilt.promote()
    expect(until(node.ready, 60), f"the node refuses the only primary: {node.get('/readyz')}")


main(case)
