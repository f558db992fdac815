"""The synchronous standby stalls. A commit becomes visible without it, another client reads the row, and the primary dies. The reader stays connected.
The commit is by a client of the same node, with a low level or a cancel, or else by anybody two health checks before the end.

Control: no standby is synchronous.
"""

from rig import CONTROL, Query, SynchronousPair, expect, main, until

WRITE = "BEGIN; INSERT INTO t VALUES ('last'); COMMIT"


def attempt(site, way):
    pair = SynchronousPair(site, synchronous=not CONTROL)
    writer = (pair.primary if way == "direct" else pair.node).wire()
    if way != "cancel":
        writer.must("SET synchronous_commit = local")
    pair.stall_standby()
    if way == "direct":
        waiting = pair.primary.wire().send(Query("INSERT INTO t VALUES ('never')"))  # so that the checks find a writer at work
    else:
        pair.hold_checks()
    writer.send(Query(WRITE))
    if way == "cancel" and not CONTROL:
        assert until(lambda: pair.primary.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'"), 60)
        writer.cancel()
    assert until(lambda: pair.client.must("SELECT FROM t WHERE v = 'last'"), 60)
    if way == "direct":
        pair.primary.await_check()
        waiting.close()
    elif not CONTROL:  # the node has had the writer's reply once its barrier waits
        assert until(lambda: pair.primary.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query NOT LIKE '%last%'"), 60)
    expect(not pair.outlives_failover(), f"the reader has outlived the row, in the way {way}")


def case(site):
    for way in "low level", "cancel", "direct":
        attempt(site, way)


main(case)
