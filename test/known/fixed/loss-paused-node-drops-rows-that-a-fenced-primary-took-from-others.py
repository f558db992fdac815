"""One node is paused for a switchover, while another client still commits on the primary. That is then made read-only, and a standby
that lacks the last row is promoted. The node takes it, although the old primary answers and has the row.

Control: nobody commits in the pause.
Found by a model reading the known issues.
"""

from rig import CONTROL, SynchronousPair, expect, main, until


def case(site):
    pair = SynchronousPair(site, synchronous=False)
    primary, standby, node = pair.primary, pair.standby, pair.node
    assert until(lambda: standby.value("SELECT count(*) FROM t") == "2", 60)
    console = node.wire(database="pgcarpool")
    console.must("PAUSE")
    pair.cut_standby()
    if not CONTROL:
        primary.sql("INSERT INTO t VALUES ('last')")
    primary.sql("ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
    assert until(lambda: "read-only" in node.log(), 60)
    standby.promote()
    console.must("RESUME")

    assert until(lambda: node.ready() or "lacks rows" in node.get("/readyz")[1], 60), node.get("/readyz")
    expect(not node.ready() or node.sql("TABLE t") == primary.sql("TABLE t"), "the node has opened on a server that lacks a row of the fenced primary's")


main(case)
