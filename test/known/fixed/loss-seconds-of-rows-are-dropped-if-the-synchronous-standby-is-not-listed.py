"""Where the synchronous standby is not in upstream, the node forgets what it has confirmed, and takes a standby that lacks any amount of it.

Commits wait for a receiver that cannot be listed: pg_receivewal --synchronous, as Barman uses it. The listed standby is asynchronous, and its link stalls. For five
seconds a client stores rows through the node by SELECT f(). The primary dies and the standby is promoted. The node takes it with no USE and confirms rows there,
though the receiver has all the lost ones. The release refuses. Other nodes' and direct clients' commits are forgotten likewise, however they were written.

Control: no standby is synchronous. The node then refuses.
Found by a model testing the fixes for failovers.
"""

import subprocess
import time

from rig import CONTROL, HOST, PGBIN, expect, main, until


def case(site):
    primary = site.postgres(autovacuum="off")
    primary.sql(
        "CREATE TABLE t (v int)", "CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS 'BEGIN DELETE FROM t WHERE v < 0; INSERT INTO t VALUES (1); END'"
    )
    link, standby = site.relay(primary), primary.backup(standby=True)
    with open(f"{standby.data}/postgresql.auto.conf", "a") as file:
        file.write(f"primary_conninfo = 'host={HOST} port={link.port} user=postgres'\n")
    standby.start()
    site.spawn([f"{PGBIN}/pg_receivewal", "--synchronous", "-n", "-D", site.dir, "-d", f"{primary.url()}&application_name=vault"], stderr=subprocess.DEVNULL)
    if not CONTROL:
        primary.sql("ALTER SYSTEM SET synchronous_standby_names = 'vault'", "SELECT pg_reload_conf()")
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable")
    client = node.wire()
    client.must("SELECT f()")
    primary.await_check()

    link.down.clear()
    for _ in range(20):
        client.must("SELECT f()")
        time.sleep(0.25)
    primary.await_check()
    primary.stop("immediate")
    link.cut()
    until(lambda: not node.ready())
    standby.promote()
    until(lambda: node.ready() or "USE" in node.get("/readyz")[1])
    if until(node.ready, 2):
        count = node.value("SELECT count(*) FROM t")
        expect(count == "21", f"with no USE the node uses a server that has {count} of the 21 rows that it has confirmed")


main(case)
