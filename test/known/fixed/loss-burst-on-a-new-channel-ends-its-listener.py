"""A listener adds a channel and sends it 42 MB of notifications, in one transaction. At its commit it was ended with 53200. Directly it gets all.
So it does if others have sent as much meanwhile, also on the channel that it had.

Control: 7 MB.
Found by the model that fixed other bursts.
"""

import zlib

from rig import CONTROL, expect, main, same

ROWS = 1_000 if CONTROL else 6_000


def burst(channel):
    return f"SELECT count(pg_notify({channel}, lpad(i::text, 7000))) FROM generate_series(1, {ROWS}) i"


def heard(endpoint, server):
    listener, seen = endpoint.wire(timeout=120), []

    def note(sql):
        reply = listener.query(sql)
        expect(reply.ok, f"the listener got {reply.code} behind {len(reply.notifications)} notifications")
        seen.append((len(reply.notifications), zlib.crc32(repr(reply.notifications).encode())))

    listener.must("LISTEN first")
    note("LISTEN second; " + burst("'second'"))
    note("BEGIN; LISTEN third")
    server.wire(timeout=120).must(burst("CASE WHEN i % 10 = 0 THEN 'second' ELSE 'first' END"))
    note("NOTIFY third; NOTIFY first; UNLISTEN second; COMMIT")
    note("NOTIFY third, 'last'")
    listener.close()
    return seen


def case(site):
    server = site.postgres()
    same(heard(server, server), heard(site.proxy(server), server), "the counts and checksums")


main(case)
