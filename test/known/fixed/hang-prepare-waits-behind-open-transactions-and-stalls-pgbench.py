"""Open transactions hold all the backends that clients may have. A Parse with its Sync is still answered.

A program that drives many connections from one thread, as pgbench does, ends no transaction until then.
Control: there are few transactions.
"""

from rig import CONTROL, SYNC, Parse, Query, expect, main, until

BUDGET, FOR_CLIENTS = 48, 38


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--max-backends", BUDGET, "--backend-wait", "5m")
    client, *holders = (node.wire(timeout=60) for _ in range(3 if CONTROL else BUDGET))
    for holder in holders:
        holder.send(Query("BEGIN; SELECT 2"))
    assert CONTROL or until(lambda: len(server.sql("SELECT FROM pg_stat_activity WHERE state = 'idle in transaction'")) >= FOR_CLIENTS, 150)
    reply = client.send(Parse("SELECT 2", "s"), SYNC).read(timeout=60)
    expect(reply.ok, f"the Parse got {reply}")


main(case)
