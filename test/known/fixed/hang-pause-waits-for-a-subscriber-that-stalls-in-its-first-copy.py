"""PAUSE never returns while a subscriber that connects through the node has stalled in its first copy of a table.

In a move by logical replication, the subscriber's copy waits, here for a lock on the new cluster; a full or slow disk would do.
After pause-timeout the node has the server end that WAL sender, and it does end. But PAUSE goes on waiting until the subscriber
reads again. Meanwhile the node is paused, so every client is held, and refused after 30 s.

Who meets it: an ordinary fault: a subscription, or a CDC tool's snapshot on a replication connection, that stalls, and any PAUSE.
Control: the reader that stalls in the same COPY is an ordinary client, as pg_dump is. PAUSE then returns after 5 s.
"""

from rig import CONTROL, HOST, Query, expect, main, until

STALLED = "SELECT FROM pg_stat_activity WHERE wait_event = 'ClientWrite' AND query LIKE 'COPY%'"


def case(site):
    old, new = site.postgres(wal_level="logical", fsync="off"), site.postgres(fsync="off")
    for server in old, new:
        server.sql("CREATE TABLE history (id int PRIMARY KEY, payload text)")
    old.sql("INSERT INTO history SELECT g, repeat('x', 1000) FROM generate_series(1, 100000) g", "CREATE PUBLICATION move FOR ALL TABLES")
    node = site.proxy(old)
    if CONTROL:
        node.wire().send(Query("COPY history TO STDOUT"))
    else:
        blocker = new.wire()
        blocker.must("BEGIN; INSERT INTO history VALUES (1)")
        new.sql(f"CREATE SUBSCRIPTION move CONNECTION 'host={HOST} port={node.port} user=postgres' PUBLICATION move")
    assert until(lambda: old.sql(STALLED) and not until(lambda: not old.sql(STALLED), 1), 30), "the copy has not stalled"

    client, console = node.wire(timeout=45), node.wire(database="pgcarpool")
    if (pause := console.query("PAUSE", timeout=15)).end == "silent":
        insert = client.query("INSERT INTO history VALUES (0)")
        pause = console.read(timeout=1)
        expect(pause.end != "silent", f"PAUSE has not returned after 45 s, with {len(old.sql(STALLED))} copies left on the server; an insert got {insert}")
    expect(pause.ok, f"PAUSE gave {pause}")


main(case)
