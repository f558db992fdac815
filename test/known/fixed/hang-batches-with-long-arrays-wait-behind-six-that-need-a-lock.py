"""Clients' batches, each with a long or a square binary array, wait for one locked row. Another's batch for free rows is answered.

Control: the table has no-merge.
"""

import struct

from rig import CONTROL, SYNC, Bind, Execute, Parse, main, same, until

SQL = "UPDATE docs SET embedding = $1 WHERE id = $2"
LONG = struct.pack("!5i", 1, 0, 700, 100, 1) + struct.pack("!if", 4, 0.5) * 100
SQUARE = struct.pack("!7i", 2, 0, 700, 2, 1, 2, 1) + struct.pack("!if", 4, 0.5) * 4  # which no flush takes


def batch(array, *keys):
    return b"".join(Parse(SQL) + Bind(array, key, formats=(1, 0)) + Execute() for key in keys) + SYNC


def play(site, array, blocked):
    pg = site.postgres()
    pg.sql("CREATE TABLE docs (id int PRIMARY KEY, embedding real[])", "INSERT INTO docs SELECT generate_series(1, 4)")
    node = site.proxy(pg, "--max-backends", 24, *(["--no-merge", "docs"] if CONTROL else []))
    bystanders = [pg.wire(), node.wire()]
    for client in bystanders:
        client.must("SET statement_timeout = '15s'")
        assert client.send(batch(array, 3, 4)).read().ok
    holder = pg.wire()
    holder.must("BEGIN; SELECT FROM docs WHERE id = 1 FOR UPDATE")
    crowd = [node.wire().send(batch(array, 1, 2)) for _ in range(blocked)]
    assert until(lambda: int(pg.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'")) >= 6)
    direct, proxied = [client.send(batch(array, 3, 4)).read() for client in bystanders]
    holder.must("COMMIT")
    assert all(client.read().ok for client in crowd)
    same(direct.gist, proxied.gist, "a batch for free rows")


def case(site):
    play(site, LONG, 6 if CONTROL else 30)
    play(site, SQUARE, 6)


main(case)
