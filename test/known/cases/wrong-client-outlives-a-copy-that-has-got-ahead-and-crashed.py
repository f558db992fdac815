"""A copy is worked on beside the running primary until it is ahead, crashes, and takes the primary's place.
That looks like a crash of the primary, so the client stays connected, and its row is gone.

Control: the copy is not worked on.
"""

from rig import CONTROL, expect, main, until


def case(site):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE t (v text)")
    copy, node = primary.backup().start(), site.proxy(primary)
    if not CONTROL:
        copy.sql(*["INSERT INTO t VALUES ('a test')"] * 100, "SELECT pg_switch_wal()", "CHECKPOINT")
    copy.stop("immediate")
    client = node.wire()
    client.must("INSERT INTO t VALUES ('mine')")
    primary.await_check()
    primary.stop("immediate")
    copy.port = primary.port
    copy.configure()
    copy.start()
    assert until(lambda: len(node.taken()) == 2 and node.ready(), 60)
    expect(not client.query("TABLE t").ok, "the client has outlived its row")


main(case)
