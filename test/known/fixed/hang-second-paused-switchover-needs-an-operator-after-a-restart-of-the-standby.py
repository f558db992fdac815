"""A switchover in PAUSE ALL NODES leaves all nodes down, and RESUME ALL NODES fails, although the node has watched the promotion and nothing is lost.

It is the usual minor upgrade, in one pause: restart the standby on the new binaries, wait until it streams, stop the primary cleanly, promote.
That works on a cluster's first timeline. On any later one the node wants to have seen this run of the standby keep pace, for which it looks
only every half second or so, and it does not use the standby's slot or the position of its promotion. The held statements are refused after 30 s.

Control: the same steps on timeline 1.
Found by a model testing the operator's tools.
"""

import os
import signal

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE t (v int)")
    if not CONTROL:
        first, primary = primary, primary.backup(standby=True).start()
        first.stop()
        primary.promote()
    primary.sql("SELECT pg_create_physical_replication_slot('s', true)")
    standby = primary.backup(standby=True)
    standby.configure(primary_slot_name="s")
    standby.start()
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable")
    client, console = node.wire(), node.wire(database="pgcarpool")
    client.must("INSERT INTO t VALUES (1)")
    primary.await_check()
    with open(f"{primary.data}/postmaster.pid") as file:
        postmaster = int(file.readline())

    console.must("PAUSE ALL NODES")
    standby.stop()
    standby.start()
    until(lambda: standby.sql("SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming'"), step=0.002)
    os.kill(postmaster, signal.SIGINT)  # a fast shutdown
    until(lambda: not os.path.exists(f"{primary.data}/postmaster.pid"))
    watcher, logins = standby.wire(), "SELECT sum(sessions) FROM pg_stat_database"
    before = int(watcher.must(logins)[0][0])
    if not until(lambda: int(watcher.must(logins)[0][0]) > before + 3, 60):
        raise RuntimeError("the node has not seen the standby")
    standby.promote()
    resumed = console.query("RESUME ALL NODES")
    expect(resumed.ok and client.query("INSERT INTO t VALUES (2)").ok, f"the standby has {standby.sql('TABLE t')}, and RESUME ALL NODES gives {resumed}")


main(case)
