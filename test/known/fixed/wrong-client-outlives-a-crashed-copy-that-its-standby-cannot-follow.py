"""The primary has a synchronous standby, and is replaced by a copy that has got ahead and crashed. The standby streams from that, and cannot replay it.
The client must not stay.

Control: the copy is not worked on, so the node asks for its operator.
"""

from rig import CONTROL, SynchronousPair, expect, main, until


def case(site):
    pair = SynchronousPair(site)
    copy = pair.primary.backup().start()
    pair.client.must("INSERT INTO t VALUES ('mine')")
    pair.primary.await_check()
    copy.sql("SELECT pg_create_physical_replication_slot('standby')")
    copy.sql("SET synchronous_commit = local", *["INSERT INTO t VALUES ('a test')"] * (0 if CONTROL else 300))
    pair.standby.sql("ALTER SYSTEM SET wal_retrieve_retry_interval = '100ms'", "SELECT pg_reload_conf()")
    copy.stop("immediate")
    pair.primary.stop("immediate")
    assert until(lambda: "standby" in pair.node.get("/readyz")[1], 60)
    copy.port = pair.primary.port
    copy.configure()
    copy.start()
    assert until(lambda: len(pair.node.taken()) == 2 or pair.node.awaits_operator(), 60), pair.node.get("/readyz")
    if len(pair.node.taken()) == 2:
        assert until(pair.node.ready, 60)
        expect(not pair.client.query("TABLE t").ok, "the client has outlived its row")
    return "it has waited for the standby" if "has yet to follow" in pair.node.log() else None


main(case)
