"""A client prepares an insert with a local time, and changes its zone. After ALTER COLUMN from elsewhere, the next row still had the old reading.

Control: the migration adds a column.
Found by a model testing merged writes.
"""

from rig import CONTROL, SYNC, Bind, Close, Execute, Parse, main, same

LITERAL, CHANGE = "2026-03-30 12:00", "SET TIME ZONE 'Asia/Tokyo'"
MIGRATION = "ALTER TABLE {} ADD more int" if CONTROL else "ALTER TABLE {} ALTER note SET DEFAULT 'new'"


def stored(server, endpoint, table):
    client = endpoint.wire()

    def insert(number):
        reply = client.send(Bind(number, statement="q"), Execute(), SYNC).read()
        if reply.code == "0A000" and number > 1:  # a clear refusal would do: prepare it again
            assert client.send(Close("S", "q"), parse, SYNC).read().ok
            reply = client.send(Bind(number, statement="q"), Execute(), SYNC).read()
        assert reply.ok, reply

    parse = Parse(f"INSERT INTO {table} (n, at) VALUES ($1, '{LITERAL}')", "q")
    assert client.send(parse, SYNC).read().ok
    insert(1)
    client.must(CHANGE)
    server.sql(MIGRATION.format(table))
    insert(2)
    insert(3)
    return [at for (at,) in server.sql(f"SELECT at FROM {table} ORDER BY n")]


def case(site):
    server = site.postgres(timezone="UTC", autovacuum="off", fsync="off")
    server.sql(*(f"CREATE TABLE {table} (n int, at timestamptz, note text DEFAULT '')" for table in ("direct", "proxied")))
    same(stored(server, server, "direct"), stored(server, site.proxy(server), "proxied"), "the stored times")


main(case)
