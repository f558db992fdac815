"""Under a small budget, clients that have prepared a statement open all the transactions that they can. A further Parse is still answered.

Control: there are few transactions.
"""

from rig import CONTROL, SYNC, Parse, Query, expect, main, until

BUDGET, FOR_CLIENTS = 12, 7


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--max-backends", BUDGET, "--backend-wait", "5m")
    client, *holders = (node.wire(timeout=60) for _ in range(3 if CONTROL else BUDGET))
    assert client.send(Parse("SELECT 3", "first"), SYNC).read().ok
    for holder in holders:
        holder.send(Query("BEGIN; SELECT 2"))
    assert CONTROL or until(lambda: len(server.sql("SELECT FROM pg_stat_activity WHERE state = 'idle in transaction'")) >= FOR_CLIENTS, 150)
    reply = client.send(Parse("SELECT 2", "s"), SYNC).read(timeout=30)
    expect(reply.ok, f"the Parse got {reply}")


main(case)
