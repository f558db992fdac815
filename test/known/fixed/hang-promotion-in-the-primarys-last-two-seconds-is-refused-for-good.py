"""A node never moves to a standby that was promoted 1.8 s before its primary was stopped.

The only, synchronous standby is promoted, and the old primary is stopped under two seconds later: the order in the release's manual ("When you promote
a standby, do one of these to the old primary"). Nothing can commit there meanwhile, but a client gets duplicate-key errors. The node stays unready for good.

Control: the primary is stopped at once.
"""

import time

from rig import CONTROL, HOST, Skip, expect, main, until


def case(site):
    old = site.postgres(autovacuum="off")
    old.sql("CREATE TABLE t (v int PRIMARY KEY)", "INSERT INTO t VALUES (0)")
    new = old.backup(standby=True).start()
    old.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
    until(lambda: old.sql("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"))
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable", "--connect-timeout", "2s")
    client = old.wire()  # the node holds its own clients back once it has seen the promotion
    promoted = time.monotonic()
    new.promote()
    while time.monotonic() - promoted < (0 if CONTROL else 1.7):
        assert client.query("INSERT INTO t VALUES (0)").code == "23505"  # nothing is committed
        time.sleep(0.05)
    old.stop("immediate")
    gap = time.monotonic() - promoted
    if gap >= 2:
        raise Skip(f"this machine took {gap:.1f} s from the promotion to the stop")
    expect(until(lambda: "timeline=2" in node.log(), 60), f"after a gap of {gap:.1f} s: {node.get('/readyz')}")


main(case)
