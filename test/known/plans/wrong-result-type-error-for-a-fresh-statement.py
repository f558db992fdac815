"""During ADD COLUMN, a client that parses its statement anew each time gets 0A000 "cached plan must not change result type".

Control: the migration adds an index instead.
"""

import time

from rig import CONTROL, FLUSH, SYNC, Bind, Describe, Execute, Parse, Query, main, same


def migration(column):
    return "CREATE INDEX ON t (n)" if CONTROL else f"ALTER TABLE t ADD {column} int"


def flushed_parse(server, client):
    """As asyncpg and postgres.js send a statement: the migration starts between its Flush and its Sync."""
    client.send(Parse("SELECT * FROM t"), Describe("S"), FLUSH).read("TE")
    migrator = server.wire().send(Query(migration("added")))
    time.sleep(0.3)
    reply = client.send(Bind(), Execute(), SYNC).read()
    if not (migrated := migrator.read()).ok:
        raise RuntimeError(migrated)
    return reply.code


def parse_after_migration(server, client):
    """As lib/pq sends a statement: the migration has committed before its Parse."""

    def insert():
        described = client.send(Parse("INSERT INTO t (n) VALUES ($1) RETURNING *"), Describe("S"), SYNC).read()
        return described.code or client.send(Bind(1), Execute(), SYNC).read().code

    migrator, codes = server.wire(), set()
    for turn in range(5):
        codes |= {insert() for _ in range(3)}
        migrator.must(migration(f"added{turn}"))
        codes.add(insert())
    return max(codes - {None}, default=None)


def case(site):
    server = site.postgres()

    def play(endpoint):
        server.sql("DROP TABLE IF EXISTS t", "CREATE TABLE t (n int)")
        return {way.__name__: way(server, endpoint.wire()) for way in (flushed_parse, parse_after_migration)}

    if any((direct := play(server)).values()):
        raise RuntimeError(direct)
    same(direct, play(site.proxy(server)), "errors")


main(case)
