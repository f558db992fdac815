"""`no-merge` for a partitioned table does not stop rows that are sent to one of its partitions, nor the other way round.

Control: the clients use the very name that is in no-merge.
Found by a model testing the operator's tools.
"""

from rig import CONTROL, Query, expect, main


def case(site):
    server, wrong = site.postgres(), []
    server.sql("CREATE TABLE events (day int) PARTITION BY RANGE (day)", "CREATE TABLE events_2027 PARTITION OF events FOR VALUES FROM (0) TO (365)")
    for named, used in ("events", "events_2027"), ("events_2027", "events"):
        server.sql("TRUNCATE events")
        node = site.proxy(server, "--no-merge", named, "--max-backends", 40)
        clients = [node.wire() for _ in range(32)]
        for day in range(20):
            for client in clients:
                client.send(Query(f"INSERT INTO {named if CONTROL else used} VALUES ({day})"))
            assert all(client.read().ok for client in clients)
        rows, transactions = server.sql(f"SELECT count(*), count(DISTINCT xmin::text) FROM {named}")[0]
        if rows != transactions:
            wrong.append(f"with {named} in no-merge, its {rows} rows that were sent to {used} have {transactions} transactions")
    expect(not wrong, "; ".join(wrong))


main(case)
