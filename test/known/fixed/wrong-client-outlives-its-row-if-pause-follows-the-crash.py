"""A client stays connected across the loss of its confirmed row, because the operator sends PAUSE between the crash and the promotion.

The primary dies just after it has confirmed a row that its asynchronous standby has not got. The operator, or the failover script,
pauses the node (as the hint of PAUSE ALL NODES advises when there is no primary), promotes the standby, and resumes.
The node has rightly found that the standby may lack what this client was told, but drops that doubt, since it takes any failover in a pause
for a planned switchover if the successor's log ends where the last health check saw the primary's. That check is from before the row.
The client is not told, does not find its own row, and is given the same ID again.

Control: no PAUSE and RESUME. The client then gets 57P01.
Found by a model testing the operator's tools.
"""

import os
import signal
import time

from rig import CONTROL, HOST, Query, expect, main, until

INSERT = "INSERT INTO orders SELECT max(id) + 1, '%s' FROM orders RETURNING id"


def case(site):
    primary = site.postgres(autovacuum="off")
    primary.sql("CREATE TABLE orders (id int PRIMARY KEY, what text)", "INSERT INTO orders VALUES (0, '')")
    link, standby = site.relay(primary), primary.backup(standby=True)
    with open(f"{standby.data}/postgresql.auto.conf", "a") as file:
        file.write(f"primary_conninfo = 'host={HOST} port={link.port} user=postgres'\n")
    standby.start()
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable", "--upstream-fenced")
    client, console = node.wire(), node.wire(database="pgcarpool")
    for _ in range(3):
        client.must(INSERT % "earlier")
    with open(f"{primary.data}/postmaster.pid") as file:
        postmaster = int(file.readline())
    node.wire().send(Query("SELECT pg_sleep(60)"))  # with other work under way, the node checks only twice a second
    primary.await_check()
    time.sleep(3)  # in which the node sees the standby follow

    link.down.clear()
    lost = client.must(INSERT % "lost")
    os.kill(postmaster, signal.SIGQUIT)
    link.cut()
    until(lambda: not node.ready())

    if not CONTROL:
        console.must("PAUSE")
    standby.promote()
    if not until(lambda: node.count("pgcarpool_primary_generation") == 2, 60):
        raise RuntimeError(f"the node does not move: {node.get('/readyz')[1]}")
    if not CONTROL:
        console.must("RESUME")
    until(node.ready, 60)

    own = client.query("SELECT id FROM orders WHERE what = 'lost'")
    if not own.ok:
        return f"the client got {own.code}"
    again = client.query(INSERT % "another")
    expect(own.rows == lost, f"the client was confirmed the row {lost}, is still connected, now reads {own.rows} for it, and its next insert gets {again.rows}")


main(case)
