"""Chained commits that wait for a synchronous standby hold up no login.

Control: they end with a plain COMMIT, which waits for the standby too.
"""

import time

from rig import CONTROL, Query, Refused, expect, main, until


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE seen (n int PRIMARY KEY); INSERT INTO seen VALUES (1)")
    node = site.proxy(server, "--max-backends", "24")
    writers = [node.wire() for _ in range(12)]
    writers[0].must("TABLE seen")
    server.sql("ALTER SYSTEM SET synchronous_standby_names = 'absent'", "SELECT pg_reload_conf()")
    time.sleep(1)
    for writer in writers:
        writer.send(Query("BEGIN; INSERT INTO seen VALUES (1) ON CONFLICT DO NOTHING; COMMIT" + ("" if CONTROL else " AND CHAIN")))
    assert until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
    time.sleep(1)
    began, outcome = time.monotonic(), "succeeded"
    try:
        node.wire(timeout=40)
    except Refused as refusal:
        outcome = f"got {refusal}"
    took = time.monotonic() - began
    expect(took < 3 and outcome == "succeeded", f"the login {outcome} after {took:.1f} s")


main(case)
