"""PAUSE ALL NODES is given, the primary dies before its standby has the order, and the operator sends RESUME to the node, as the hint for a missing primary says.
The standby is promoted, and all runs well; a second node joins. Later the operator sends a plain PAUSE to the first node, and RESUME.
That writes the old PAUSE ALL NODES into the database: the second node pauses and stays paused, as will each that starts.

Control: no PAUSE ALL NODES was ever given.
Found by a model testing the fixes for pauses.
"""

import time

from rig import CONTROL, HOST, expect, main, until


def case(site):
    primary = site.postgres(fsync="off")
    primary.sql("CREATE TABLE t (v int)")
    standby = primary.backup(standby=True)
    link = site.relay(primary)
    with open(f"{standby.data}/postgresql.auto.conf", "a") as file:
        file.write(f"primary_conninfo = 'host={HOST} port={link.port} user=postgres'\n")
    standby.start()
    url = f"postgres://postgres@{HOST}:{primary.port},{HOST}:{standby.port}/postgres?sslmode=disable"
    first = site.proxy(url, "--upstream-fenced")
    console = first.wire(database="pgcarpool", timeout=40)
    link.down.clear()  # the standby lags
    console.must("PAUSE" if CONTROL else "PAUSE ALL NODES")
    primary.stop("immediate")
    console.must("RESUME")
    link.cut()
    standby.promote()
    assert until(first.ready, 30), first.get("/readyz")
    second = site.proxy(url, "--upstream-fenced")
    client = second.wire()
    client.must("INSERT INTO t VALUES (1)")

    console.must("PAUSE")
    until(lambda: not second.ready(), 4)
    console.must("RESUME")
    time.sleep(2)
    reply = client.query("INSERT INTO t VALUES (2)", timeout=8)
    expect(
        reply.ok,
        f"the other node's insert has {reply}; its /readyz says {second.get('/readyz')[1]}; the database has {standby.sql('SELECT setconfig FROM pg_db_role_setting')}",
    )


main(case)
