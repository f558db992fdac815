"""A direct client commits with synchronous_commit off, and a client of the node reads the row. Health checks follow, while the commit is only in memory.
The standby has all that is on the primary's disk, and takes over. The reader stays connected.

Control: the commit waits for the disk.
"""

from rig import CONTROL, SynchronousPair, expect, main

LAST = "SELECT FROM t WHERE v = 'last'"


def case(site):
    pair = SynchronousPair(site, synchronous=False)
    pair.primary.sql("ALTER SYSTEM SET wal_writer_delay = '10s'", "SELECT pg_reload_conf()")
    pair.primary.await_check()
    pair.primary.sql(f"SET synchronous_commit = {CONTROL}", "INSERT INTO t VALUES ('last')")
    assert pair.client.must(LAST)
    pair.primary.await_check()
    expect(not pair.outlives_failover() or pair.standby.sql(LAST), "the reader has outlived the row")


main(case)
