"""Clients send two updates under one Sync, each with a binary array of 100 floats, as pgx's Batch does for embeddings. Six of them wait for one locked row.
Another client's batch, for free rows, then waits as long, and here fails at its statement_timeout. Twelve backends for statements are free meanwhile.
Directly, or with merging off, it is answered at once.

Breaks P75 (a row that waits for a lock holds up no row that does not need it), P5 and P39.
Cause: merge/value/array.go turns down an array of over 64 elements, so merge/unit.go addMember replays the unit before any flush has tried it.
It is never seen to be blocked, so it waits for its lock in the class Replay, of which a table has 6 of 24 (upstream/pool/budget.go limit).
All later replays of that table queue behind those, and are never retried.

Control: the table has no-merge.
/opt/before and /opt/f9b920d show it too. Seen on PostgreSQL 15, 18 and 19.
"""

import struct

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same, until

SQL = "UPDATE docs SET embedding = $1 WHERE id = $2"
ARRAY = struct.pack("!5i", 1, 0, 700, 100, 1) + struct.pack("!if", 4, 0.5) * 100


def batch(*keys):
    return b"".join(Parse(SQL) + Bind(ARRAY, key, formats=(1, 0)) + Execute() for key in keys) + SYNC


def case(site):
    pg = site.postgres()
    pg.sql("CREATE TABLE docs (id int PRIMARY KEY, embedding real[])", "INSERT INTO docs SELECT generate_series(1, 4)")
    node = site.proxy(pg, "--max-backends", 24, *(["--no-merge", "docs"] if CONTROL else []))
    bystanders = [pg.wire(), node.wire()]
    for client in bystanders:
        client.must("SET statement_timeout = '3s'")
        assert client.send(batch(3, 4)).read().ok
    holder = pg.wire()
    holder.must("BEGIN; SELECT FROM docs WHERE id = 1 FOR UPDATE")
    crowd = [node.wire().send(batch(1, 2)) for _ in range(6)]
    assert until(lambda: int(pg.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'")) >= 6)
    direct, proxied = [client.send(batch(3, 4)).read() for client in bystanders]
    holder.must("COMMIT")
    assert all(client.read().ok for client in crowd)
    same(direct.gist, proxied.gist, "a batch for free rows")


main(case)
