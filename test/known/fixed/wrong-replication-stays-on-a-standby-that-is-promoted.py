"""On a `standby` upstream whose only standby is promoted, replication connections stay, and go on streaming from what is now the primary.

Ordinary clients are disconnected, and /readyz says "it is not a standby". A connection of pg_receivewal is left open, and gets the new primary's log.

Who meets it: an ordinary fault: a failover in a cluster of two.
Control: the client is an ordinary one.
"""

from rig import CONTROL, expect, main, until


def case(site):
    standby = site.postgres().backup(standby=True).start()
    node = site.proxy(standby, "--standby")
    client = node.wire(replication="false" if CONTROL else "true")
    client.must("SHOW wal_level")
    standby.promote()
    if not until(lambda: not node.ready()):
        raise RuntimeError("the node has not seen the promotion")
    if client.read(timeout=10).end == "silent":
        reply = client.query("IDENTIFY_SYSTEM")
        expect(not reply.ok, f"10 s after the node saw the promotion, the connection still reaches the new primary: {reply.rows}")


main(case)
