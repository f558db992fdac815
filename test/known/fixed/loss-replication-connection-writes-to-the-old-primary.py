"""After a failover, a replication connection through a node reaches the old primary. Its insert is confirmed there, and the true primary never has it.

The URL names one address, a plain TCP balancer as failover.md allows. The standby is promoted, and the node moves to it. Later the old primary starts again,
and the balancer sends new connections back to it while open ones stay, as HAProxy does by default, or as a name in the DNS may. The node knows that server
for an old primary, and refuses it for every ordinary backend. But it hands it to each new replication connection, with /readyz at 200. So a CDC tool reads
the abandoned timeline, pg_basebackup copies it, and a write succeeds, since its barrier runs on the true primary.

Who meets it: an ordinary fault: an old primary that comes back behind the same address.
Control: the balancer stays with the new primary.
"""

import contextlib

from rig import CONTROL, Refused, expect, main, until


def case(site):
    old = site.postgres(wal_level="logical")
    old.sql("CREATE TABLE t (n int)")
    new = old.backup(standby=True).start()
    balancer = site.relay(old)
    node = site.proxy(balancer)

    def stores(n):
        with contextlib.suppress(Refused):
            return node.sql(f"INSERT INTO t VALUES ({n}) RETURNING n")

    stores(1)
    old.stop()
    new.promote()
    balancer.target = new.port
    if not until(lambda: stores(2), 30) or new.value("SELECT count(*) FROM t WHERE n = 2") == "0":
        raise RuntimeError("the node has not moved to the new primary")
    old.start()
    if not CONTROL:
        balancer.target = old.port
    try:
        client = node.wire(replication="database")
    except Refused:
        return "the login is refused"
    timeline, reply = client.must("IDENTIFY_SYSTEM")[0][1], client.query("INSERT INTO t VALUES (3)")
    kept = new.value("SELECT count(*) FROM t WHERE n = 3") == "1"
    expect(
        kept or not reply.ok,
        f"the insert got {reply.tags} on timeline {timeline}, and the primary, on timeline 2, lacks the row; /readyz gives {node.get('/readyz')[0]}",
    )


main(case)
