"""Under a budget of less than 36, a node's first Parse with its Sync waited while open transactions held all backends.

A program that drives many connections from one thread, as pgbench does, ends no transaction until then.
A Parse that needs a lock must still leave the spare place to another role. Control: there are few transactions.
"""

from rig import CONTROL, SYNC, Parse, Query, expect, main, until

BUDGET, FOR_CLIENTS = 12, 8


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE other LOGIN; CREATE TABLE t ()")
    node = site.proxy(server, "--max-backends", BUDGET, "--backend-wait", "5m")
    client, *holders = (node.wire(timeout=60) for _ in range(3 if CONTROL else BUDGET))
    blocked, migration = node.wire(timeout=60), server.wire()
    for holder in holders:
        holder.send(Query("BEGIN; SELECT 2"))
    assert CONTROL or until(lambda: len(server.sql("SELECT FROM pg_stat_activity WHERE state = 'idle in transaction'")) >= FOR_CLIENTS, 150)
    reply = client.send(Parse("SELECT 2", "s"), SYNC).read(timeout=60)
    expect(reply.ok, f"the Parse got {reply}")
    reply = client.send(Parse("TABLE absent", "bad"), SYNC).read(timeout=60)
    expect(reply.code == "42P01", f"the bad Parse got {reply}")

    migration.must("BEGIN; LOCK t")
    blocked.send(Parse("TABLE t", "s"), SYNC)
    assert CONTROL or until(lambda: "due to lock timeout" in server.log(), 60)
    reply = node.wire("other", timeout=60).query("SELECT 2")
    expect(reply.ok, f"another role got {reply}")
    migration.must("ROLLBACK")
    for holder in holders:
        holder.close()
    reply = blocked.read(timeout=60)
    expect(reply.ok, f"the blocked Parse got {reply}")


main(case)
