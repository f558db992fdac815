"""A role's open transactions hold all its backends. Then another role logs in, and stays idle. A Parse with its Sync is still answered.

Control: the other role logs in before the transactions begin.
"""

from rig import CONTROL, SYNC, Parse, Query, expect, main, until

BUDGET = 24


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN", "CREATE ROLE monitor LOGIN")
    node = site.proxy(server, "--max-backends", BUDGET, "--backend-wait", "5m")
    client, *holders = (node.wire("app", timeout=60) for _ in range(BUDGET))
    assert client.send(Parse("SELECT 2", "first"), SYNC).read().ok
    idle = [node.wire("monitor")] if CONTROL else []
    for holder in holders:
        holder.send(Query("BEGIN; SELECT 2"))
    assert until(lambda: len(server.sql("SELECT FROM pg_stat_activity WHERE state = 'idle in transaction'")) >= 17 - len(idle), 150)
    assert client.send(Parse("SELECT 3", "second"), SYNC).read().ok
    idle = idle or [node.wire("monitor")]
    reply = client.send(Parse("SELECT 4", "third"), SYNC).read(timeout=60)
    expect(reply.ok, f"the Parse got {reply}")


main(case)
