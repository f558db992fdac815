"""A node that knows that the promoted standby lacks rows which it has confirmed takes it anyway, because a second node that did not know has.

Two nodes; plain INSERTs go through the first. The standby's link stalls, the primary dies, and the standby is promoted. Alone, the first node asks for USE.
The second has missed those commits, takes the standby as watched, and the first follows: "another node uses it". Nobody is asked.
- "last moment": the row is from the last half second. The release has this too.
- "unlisted": commits wait for pg_receivewal, so the second node counts none, and five seconds of rows go. The release refuses on both nodes.

Control: there is no second node.
Found by a model testing the fixes for failovers.
"""

import os
import signal
import subprocess
import time

from rig import CONTROL, HOST, PGBIN, Query, expect, main, until


def attempt(site, way, rows):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE t (v int)")
    link, standby = site.relay(primary), primary.backup(standby=True)
    with open(f"{standby.data}/postgresql.auto.conf", "a") as file:
        file.write(f"primary_conninfo = 'host={HOST} port={link.port} user=postgres'\n")
    standby.start()
    if way == "unlisted":
        site.spawn(
            [f"{PGBIN}/pg_receivewal", "--synchronous", "-n", "-D", site.dir, "-d", f"{primary.url()}&application_name=vault"], stderr=subprocess.DEVNULL
        )
        primary.sql("ALTER SYSTEM SET synchronous_standby_names = 'vault'", "SELECT pg_reload_conf()")
    url = f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable"
    nodes = [site.proxy(url) for _ in range(1 if CONTROL else 2)]
    client = nodes[0].wire()
    client.must("INSERT INTO t VALUES (0)")
    with open(f"{primary.data}/postmaster.pid") as file:
        postmaster = int(file.readline())
    for node in nodes:
        node.wire().send(Query("SELECT pg_sleep(60)"))  # with other work under way, a node checks only twice a second
    primary.await_check()

    link.down.clear()
    for _ in range(rows):
        time.sleep(0.25)
        client.must("INSERT INTO t VALUES (1)")
    os.kill(postmaster, signal.SIGQUIT)
    link.cut()
    until(lambda: not nodes[0].ready())
    standby.promote()
    if until(nodes[0].ready, 6) and (lost := rows - int(nodes[0].value("SELECT sum(v) FROM t"))):
        return f"{lost} ({way})"


def case(site):
    lost = [found for way, rows in (("last moment", 1), ("unlisted", 20)) if (found := attempt(site, way, rows))]
    expect(not lost, f"with no USE the node uses a server that lacks rows which it has confirmed: {', '.join(lost)}")


main(case)
