"""The node takes a promoted standby although another listed standby answers, is ahead of it, and has rows that the node has confirmed.

Commits wait for ANY 1 of two standbys. The primary crashes while one is a moment behind, and that one is promoted. The manual says that the node refuses it,
and so it does if the missing rows are older than about a second. But a member of a quorum is usually behind by less. The node then takes the server at once,
and confirms new rows on it, so the operator can no longer promote the other: rows that were on a synchronous standby are lost for good.
The node knows that they are missing, since it ends their client for just that reason.

Control: two seconds pass between the last row and the crash. The node then refuses, and says "lacks rows that ... has".
Found by a model testing the operator's tools.
"""

import os
import signal
import time

from rig import CONTROL, HOST, Query, expect, main, until


def case(site):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE t (what text)")
    ahead, link, behind = primary.backup(standby=True).start(), site.relay(primary), primary.backup(standby=True)
    with open(f"{behind.data}/postgresql.auto.conf", "a") as file:
        file.write(f"primary_conninfo = 'host={HOST} port={link.port} user=postgres'\n")
    behind.start()
    primary.sql("ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)'", "SELECT pg_reload_conf()")
    node = site.proxy(f"postgres://postgres@{','.join(f'{HOST}:{one.port}' for one in (primary, ahead, behind))}/postgres?sslmode=disable")
    client = node.wire()
    for _ in range(3):
        client.must("INSERT INTO t VALUES ('earlier')")
    with open(f"{primary.data}/postmaster.pid") as file:
        postmaster = int(file.readline())
    node.wire().send(Query("SELECT pg_sleep(60)"))  # with other work under way, the node checks only twice a second
    primary.await_check()
    if not until(lambda: behind.value("SELECT count(*) FROM t") == "3", 60):
        raise RuntimeError("the standby does not follow")

    link.down.clear()
    client.must("INSERT INTO t VALUES ('confirmed')")
    if CONTROL:
        time.sleep(2)
    os.kill(postmaster, signal.SIGQUIT)
    link.cut()
    until(lambda: not node.ready(), 60)
    behind.promote()

    if not until(lambda: node.ready() or "lacks rows" in node.get("/readyz")[1], 60):
        raise RuntimeError(f"the node neither moves nor names the standby: {node.get('/readyz')[1]}")
    if not node.ready():
        return f"the node refuses: {node.get('/readyz')[1]}"
    last = "SELECT count(*) FROM t WHERE what = 'confirmed'"
    expect(
        node.value(last) == "1",
        f"the node uses a server that has {node.value(last)} of the 1 row that it has confirmed, while a listed standby answers and has {ahead.value(last)}",
    )


main(case)
