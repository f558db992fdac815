"""A direct client commits without waiting for the synchronous standby, a client of the node reads that row, and the primary dies before the next check.
The standby takes over without the row, and the reader stays connected.

Control: no standby is synchronous.
"""

from rig import CONTROL, SynchronousPair, expect, main


def case(site):
    pair = SynchronousPair(site, synchronous=not CONTROL)
    pair.stall_standby()
    pair.hold_checks()
    pair.primary.sql("SET synchronous_commit = local", "INSERT INTO t VALUES ('last')")
    assert pair.client.must("SELECT FROM t WHERE v = 'last'")
    expect(not pair.outlives_failover(), "the reader has outlived the row")


main(case)
