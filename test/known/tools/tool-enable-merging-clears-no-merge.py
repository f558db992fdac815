"""DISABLE MERGING followed by ENABLE MERGING also switches on the tables that the no-merge setting lists, and RELOAD does not mend it.

Control: the two commands are not given.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, expect, main

CLIENTS, ROUNDS = 40, 20


def shared_transactions(server, node, table):
    """Has many clients insert at once, and returns how many rows share a transaction with an earlier one."""
    server.sql(f"TRUNCATE {table}")
    clients = [node.wire() for _ in range(CLIENTS)]
    for n in range(ROUNDS):
        for client in clients:
            client.send(Parse(f"INSERT INTO {table} (n) VALUES ($1)"), Bind(n), Execute(), SYNC)
        if not all(client.read().ok for client in clients):
            raise RuntimeError("an insert failed")
    return int(server.value(f"SELECT count(*) - count(DISTINCT xmin::text) FROM {table}"))


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE outbox (n int)", "CREATE TABLE event (n int)")
    node = site.proxy(server, "--no-merge", "outbox")
    if not CONTROL:
        node.console("DISABLE MERGING")
        node.console("ENABLE MERGING")
    node.console("RELOAD")
    if not shared_transactions(server, node, "event"):
        raise RuntimeError("the other table's rows did not merge")
    merged = shared_transactions(server, node, "outbox")
    expect(not merged, f"{merged} rows of a no-merge table shared a transaction")


main(case)
