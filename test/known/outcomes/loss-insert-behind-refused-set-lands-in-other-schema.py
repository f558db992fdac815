"""When the proxy refuses a SET search_path for want of a backend, the insert pipelined behind it is stored in the last tenant's table.

Control: a backend is free, so the SET is not refused.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, Query, expect, main


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--max-backends", 8, "--backend-wait", "2s")
    for tenant in ("acme", "bolt"):
        server.sql(f"CREATE SCHEMA {tenant}", f"CREATE TABLE {tenant}.invoice (owner text)")
    client, others = node.wire(), [node.wire() for _ in range(9)]
    client.must("SET search_path = acme")
    if not CONTROL and all(other.query("BEGIN; SELECT pg_backend_pid()").ok for other in others):
        raise RuntimeError("nine transactions are open on eight backends")

    client.send(Query("SET search_path = bolt"), Parse("INSERT INTO invoice (owner) VALUES ($1)"), Bind("bolt"), Execute(), SYNC)
    change, insert = client.read(), client.read()

    misplaced, stored = (server.sql(f"SELECT owner FROM {tenant}.invoice") for tenant in ("acme", "bolt"))
    expect(not misplaced, f"bolt's row is in acme's table: SET gave {change.code}, and the insert {insert}")
    expect(insert.ok == bool(stored), f"the insert gave {insert}, and bolt's table has {stored}")


main(case)
