"""A commit returns without the synchronous standby, though its backend's setting names that, and the primary dies before the next health check.
Either a namesake of the standby has answered, or a reload has reached the checkpointer ahead of the backend. The writer stays connected.

Control: no standby is synchronous.
"""

import os
import signal

from rig import CONTROL, Query, SynchronousPair, expect, main, until


def attempt(site, way, write):
    pair = SynchronousPair(site, "--upstream-fenced", synchronous=not CONTROL)  # or the node would not take that standby
    if way == "namesake":
        namesake = pair.primary.backup(standby=True)
        with open(f"{namesake.data}/postgresql.auto.conf", "a") as file:
            file.write(f"primary_conninfo = '{pair.primary.url()}&application_name=standby'\n")
    pair.stall_standby()
    pair.hold_checks()
    pair.client.send(Query(write))
    assert CONTROL or until(lambda: pair.primary.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'"), 60)
    if way == "namesake":
        pair.cut_standby()
        namesake.start()
    else:
        pair.primary.sql("ALTER SYSTEM SET synchronous_standby_names = ''")
        os.kill(int(pair.primary.value("SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")), signal.SIGHUP)
    assert pair.client.read().ok
    expect(not pair.outlives_failover(), f"the client has outlived the row of {write}, in the way {way}")


def case(site):
    attempt(site, "namesake", "INSERT INTO t VALUES ('merged')")
    attempt(site, "reload", "INSERT INTO t VALUES ('merged')")
    attempt(site, "reload", "INSERT INTO t SELECT 'passed through'")


main(case)
