"""A standby is promoted a little behind another, which so cannot follow it. A client commits there. That server dies, and the other is promoted:
its log is longer, but of another branch. The node takes it unasked, and the client stays connected with its row gone.

Control: the other standby can follow.
"""

import time

from rig import CONTROL, HOST, expect, main, until

POSITION = "SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END - '0/0'"


def follow(standby, source):
    standby.sql(f"ALTER SYSTEM SET primary_conninfo = '{f'host={HOST} port={source.port} user=postgres' if source else ''}'", "SELECT pg_reload_conf()")
    if source:
        position = int(source.value(POSITION))
        assert until(lambda: int(standby.value(POSITION)) >= position, 60)
    else:
        assert until(lambda: not standby.sql("SELECT FROM pg_stat_wal_receiver"), 60)


def case(site):
    first = site.postgres(wal_retrieve_retry_interval="100ms")
    first.sql("CREATE TABLE t (v text)")
    second, third = first.backup(standby=True).start(), first.backup(standby=True).start()
    node = site.proxy("postgres://postgres@" + ",".join(f"{HOST}:{server.port}" for server in (first, second, third)) + "/postgres?sslmode=disable")
    follow(second, first)
    if not CONTROL:
        follow(second, None)
        first.sql("SELECT pg_switch_wal()")
    follow(third, first)
    first.stop("immediate")
    second.promote()
    follow(third, second)
    assert until(lambda: second.port in node.taken() or node.awaits_operator(), 60)
    node.use(second)
    client = node.wire()
    client.must("INSERT INTO t VALUES ('mine')")
    time.sleep(3)  # for a health check, and a look at the standby
    second.stop("immediate")
    third.promote()
    assert until(lambda: third.port in node.taken() or f"ready: {HOST}:{third.port}" in node.get("/readyz")[1], 60)
    expect(third.sql("TABLE t") or third.port not in node.taken(), "the node has taken a server that lacks a row which it has seen")
    node.use(third)
    reply = client.query("TABLE t")
    expect(not reply.ok or reply.rows, "the client has outlived its row")


main(case)
