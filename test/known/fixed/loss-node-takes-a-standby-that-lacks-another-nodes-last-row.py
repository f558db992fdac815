"""One node confirms a row just before the primary dies, and the asynchronous standby lacks it. A second node has not seen that commit.
It takes the promoted standby, and stores further rows there, while the first asks for the operator.

Control: the standby has the row.
Found by a model reading the rules for failovers.
"""

import threading

from rig import CONTROL, HOST, expect, main, until


def case(site):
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
    if not CONTROL:
        stream.down.clear()
    client.must("INSERT INTO t VALUES ('last')")
    if CONTROL:
        caught_up()
    primary.stop("immediate")
    stream.cut()
    standby.promote()

    assert until(lambda: all(standby.port in node.taken() or "lacks commits" in node.get("/readyz")[1] for node in (writer, idle)), 60), idle.get("/readyz")
    expect(
        standby.port not in idle.taken() or standby.sql("SELECT FROM t WHERE v = 'last'"), "a node uses a server that lacks a row which another has confirmed"
    )
    if not CONTROL:
        idle.use(standby)
        writer.use(standby)  # its list of hosts differs
    assert until(lambda: writer.ready() and idle.ready(), 60)
    assert until(lambda: not standby.sql("SELECT FROM pg_stat_activity WHERE application_name ~ '^pgcarpool (agrees|misses)'"), 60)


main(case)
