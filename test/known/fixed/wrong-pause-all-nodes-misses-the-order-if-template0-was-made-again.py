"""template0 has another OID than 4, as after pg_upgrade from 14 or older, or when it was made again for another locale. No node then reads an order.
PAUSE ALL NODES waits for over a minute and fails with 55000, which says that the order stands. No node has paused, not even the console's own, and clients go on committing.

Control: template0 is the original.
Found by a model trying suspected losses.
"""

from rig import CONTROL, Query, expect, main

AGAIN = (
    "ALTER DATABASE template0 IS_TEMPLATE false",
    "DROP DATABASE template0",
    "CREATE DATABASE template0 TEMPLATE template1 IS_TEMPLATE true ALLOW_CONNECTIONS false",
)


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE TABLE t (n int)", *([] if CONTROL else AGAIN))
    nodes = site.proxy(server), site.proxy(server)
    clients = [node.wire() for node in nodes]
    reply = nodes[0].wire(database="pgcarpool").query("PAUSE ALL NODES", timeout=50)
    for client in clients:
        client.send(Query("INSERT INTO t VALUES (1)")).read(timeout=2)
    rows = server.value("SELECT count(*) FROM t")
    expect(reply.ok and rows == "0", f"PAUSE ALL NODES has the answer {reply}, and {rows} of 2 nodes still commit")


main(case)
