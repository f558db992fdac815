"""Once the node had seen 200,000 names, a prepared literal time was read anew in its client's later zone, with no DDL.

Control: the other client uses 150,000 names.
Found by a model filling the node's bounds.
"""

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same

REPORTS = 150 if CONTROL else 205


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE events (who text, at timestamptz)", "CREATE TABLE facts (n int)")
    node = site.proxy(server)
    clients = {"direct": server.wire(), "proxied": node.wire()}

    def insert():
        for who, client in clients.items():
            assert client.send(Bind(who, statement="s"), Execute(), SYNC).read().ok

    def stored(who):
        return server.sql(f"SELECT (at AT TIME ZONE 'UTC')::text FROM events WHERE who = '{who}' ORDER BY ctid")

    for client in clients.values():
        client.must("SET TimeZone = UTC")
        assert client.send(Parse("INSERT INTO events VALUES ($1, '2030-01-01 12:00')", "s"), SYNC).read().ok
    insert()
    for client in clients.values():
        client.must("SET TimeZone = 'Asia/Tokyo'")
    insert()
    reporter = node.wire()
    for report in range(REPORTS):
        aliases = [f"c{report}_{n}" for n in range(1000)]
        reporter.must(f"SELECT {', '.join(f'r.{a}' for a in aliases)} FROM (SELECT {', '.join(f'n AS {a}' for a in aliases)} FROM facts) r")
    insert()
    same(stored("direct"), stored("proxied"), "the stored times")


main(case)
