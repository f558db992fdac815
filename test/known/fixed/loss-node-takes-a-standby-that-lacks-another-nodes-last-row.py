"""One node confirms a row just before the primary dies, and the asynchronous standby lacks it. A second node has not seen that commit.
It takes the promoted standby, and stores further rows there, while the first asks for the operator.

Control: the standby has the row.
Found by a model reading the rules for failovers.
"""

import signal
import threading
import time

from rig import CONTROL, HOST, expect, main, until


def fail_over(site, loses):
    """Returns the promoted standby, both nodes, and when the promotion began. It stops the idle one if the row is lost, and else the writer."""
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE t (v text)")
    stream, standby = site.relay(primary), primary.backup(standby=True)
    with open(f"{standby.data}/postgresql.auto.conf", "a") as file:
        file.write(f"primary_conninfo = '{stream.url()}'\n")
    standby.start()
    link, blind = site.relay(primary), threading.Event()
    link.inspect = lambda *_: not blind.is_set()
    writer, idle = (site.proxy(f"postgres://postgres@{HOST}:{first.port},{HOST}:{standby.port}/postgres?sslmode=disable") for first in (primary, link))
    client = writer.wire()
    writer.await_merge(lambda: client.must("INSERT INTO t VALUES ('early')"))

    def caught_up():
        end = primary.value("SELECT pg_current_wal_lsn()")
        assert until(lambda: standby.value(f"SELECT pg_last_wal_replay_lsn() >= '{end}'") == "t", 60)

    caught_up()
    blind.set()  # it stands for the time between two health checks
    if loses:
        stream.down.clear()
    client.must("INSERT INTO t VALUES ('last')")
    if not loses:
        caught_up()
    (idle if loses else writer).signal(signal.SIGSTOP)
    primary.stop("immediate")
    stream.cut()
    began = time.monotonic()
    standby.promote()
    return standby, writer, idle, began


def case(site):
    standby, writer, idle, _ = fail_over(site, not CONTROL)
    assert until(lambda: CONTROL or "lacks commits" in writer.get("/readyz")[1], 60), writer.get("/readyz")
    writer.signal(signal.SIGCONT), idle.signal(signal.SIGCONT)
    assert until(lambda: standby.port in idle.taken() or idle.awaits_operator(), 60), idle.get("/readyz")
    has_row = standby.sql("SELECT FROM t WHERE v = 'last'")
    expect(standby.port not in idle.taken() or has_row, "a node uses a server that lacks a row which another has confirmed")
    if not CONTROL:
        idle.use(standby), writer.use(standby)  # their lists of hosts differ
    assert until(lambda: writer.ready() and idle.ready(), 60)
    assert until(lambda: not standby.sql("SELECT FROM pg_stat_activity WHERE application_name ~ '^pgcarpool (agrees|misses)'"), 60)

    standby, _, idle, began = fail_over(site, False)
    assert until(lambda: standby.port in idle.taken() or idle.awaits_operator(), 60), idle.get("/readyz")
    expect(standby.port not in idle.taken() or time.monotonic() - began > 2.5, "a node has not waited for one that says nothing")
    expect(standby.port in idle.taken() or "another node" not in idle.get("/readyz")[1], "silence counts as an objection")


main(case)
