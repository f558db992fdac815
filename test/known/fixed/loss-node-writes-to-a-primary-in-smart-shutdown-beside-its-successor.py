"""The primary is in a smart shutdown, and its standby has been promoted. The node has seen both, and goes on confirming rows on its open backends.

Control: the shutdown is a fast one.
"""

import contextlib
import time

from rig import CONTROL, HOST, Refused, expect, main, until


def case(site):
    old = site.postgres(autovacuum="off")
    old.sql("CREATE TABLE t (v int)", "CREATE ROLE other LOGIN")
    new = old.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable", "--connect-timeout", "1m")
    pinned, plain, direct = node.wire(), node.wire(), old.wire()
    pinned.must("CREATE TEMP TABLE mine ()")
    plain.must("INSERT INTO t VALUES (0)")
    old.program("pg_ctl", "stop", "-W", "-m", "fast" if CONTROL else "smart", "-D", old.data)
    assert until(lambda: "shutdown request" in old.log(), 60)
    new.promote()
    new.sql("CHECKPOINT")
    time.sleep(3.5)  # a younger promotion is followed at once
    with contextlib.suppress(Refused):
        node.wire(user="other")
    assert until(lambda: node.awaits_operator() or "timeline=2" in node.log(), 60)
    for client in pinned, plain:
        client.query("INSERT INTO t VALUES (1)", timeout=0.5)
    expect(not direct.query("SELECT FROM t WHERE v = 1").rows, "the old primary has stored rows")


main(case)
