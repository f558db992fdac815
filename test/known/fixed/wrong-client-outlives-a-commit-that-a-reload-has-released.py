"""A commit waits for its synchronous standby. A reload releases it, and the primary dies before the next health check.
The standby takes over without the row, and the client stays connected.

Control: no standby is synchronous.
"""

from rig import CONTROL, Query, SynchronousPair, expect, main, until


def attempt(site, write):
    pair = SynchronousPair(site, synchronous=not CONTROL)
    pair.stall_standby()
    pair.client.send(Query(write))
    assert CONTROL or until(lambda: pair.primary.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'"), 60)
    pair.hold_checks()
    pair.primary.sql("ALTER SYSTEM SET synchronous_standby_names = ''", "SELECT pg_reload_conf()")
    assert pair.client.read().ok
    expect(not pair.outlives_failover(may_ask=True), f"the client has outlived the row of {write}")


def case(site):
    attempt(site, "INSERT INTO t VALUES ('merged')")
    attempt(site, "INSERT INTO t SELECT 'passed through'")


main(case)
