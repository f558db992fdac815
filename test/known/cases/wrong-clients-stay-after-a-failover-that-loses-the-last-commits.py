"""A failover loses the last moment's commits, and the node keeps its clients. One then changes another's row by its own ID.

That the row is lost is the asynchronous standby's doing. But the node says that it disconnects all clients when the new primary
has lost commits, and a direct client is disconnected anyway. Here the writer's connection goes on without a sign. Its
acknowledged row is gone, another client gets the same ID, and `WHERE id = lastval()` reaches that client's row.

Who meets it: an ordinary fault. A standby that is less than half a second behind, or a second under load, is the usual case.
Control: the primary lives for a few more health checks after the insert. The client is then disconnected.
"""

import os
import signal
import time

from rig import CONTROL, HOST, expect, main, until


def attempt(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE orders (id serial PRIMARY KEY, owner text, state text)")
    link, standby = site.relay(primary), primary.backup(standby=True)
    with open(f"{standby.data}/postgresql.auto.conf", "a") as file:
        file.write(f"primary_conninfo = 'host={HOST} port={link.port} user=postgres'\n")
    standby.start()
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable")
    alice = node.wire()
    alice.query("INSERT INTO orders (id, owner) VALUES (0, 'nobody')")
    until(lambda: standby.sql("TABLE orders"))
    with open(f"{primary.data}/postmaster.pid") as file:
        postmaster = int(file.readline())

    link.down.clear()  # the standby falls behind
    alice.must("INSERT INTO orders (owner) VALUES ('alice')")
    if CONTROL:
        time.sleep(2)
    os.kill(postmaster, signal.SIGQUIT)
    link.cut()
    until(lambda: not os.path.exists(f"{primary.data}/postmaster.pid"))
    standby.promote()
    if not until(lambda: "timeline=2" in node.log() and node.ready()):
        raise RuntimeError("the node has not followed the failover")

    node.sql("INSERT INTO orders (owner) VALUES ('bob')")
    reply = alice.query("UPDATE orders SET state = 'cancelled' WHERE id = lastval() RETURNING id, owner")
    expect(not reply.ok, f"alice is still connected, and has cancelled {reply.rows}")


def case(site):
    for _ in range(3):  # a health check may fall between the insert and the crash
        attempt(site)


main(case)
