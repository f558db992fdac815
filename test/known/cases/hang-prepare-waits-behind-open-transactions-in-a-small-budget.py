"""Under a budget of less than 36, a Parse with its Sync waits while open transactions hold all backends.

A program that drives many connections from one thread, as pgbench does, ends no transaction until then.
Control: there are few transactions.
"""

from rig import CONTROL, SYNC, Parse, Query, expect, main, until

BUDGET, FOR_CLIENTS = 12, 8


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--max-backends", BUDGET, "--backend-wait", "5m")
    client, *holders = (node.wire(timeout=60) for _ in range(3 if CONTROL else BUDGET))
    for holder in holders:
        holder.send(Query("BEGIN; SELECT 2"))
    assert CONTROL or until(lambda: len(server.sql("SELECT FROM pg_stat_activity WHERE state = 'idle in transaction'")) >= FOR_CLIENTS, 150)
    reply = client.send(Parse("SELECT 2", "s"), SYNC).read(timeout=60 if CONTROL else 3)
    expect(reply.ok, f"the Parse got {reply}")


main(case)
