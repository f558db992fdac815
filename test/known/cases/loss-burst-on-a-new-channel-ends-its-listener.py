"""A listener adds a channel and sends it 42 MB of notifications, in one transaction. At its commit it is ended with 53200. Directly it gets all.

Control: 7 MB.
"""

from rig import CONTROL, main, same

ROWS = 1_000 if CONTROL else 6_000


def heard(endpoint):
    listener = endpoint.wire()
    listener.must("LISTEN first")
    reply = listener.query(f"LISTEN changes; SELECT count(pg_notify('changes', lpad(i::text, 7000))) FROM generate_series(1, {ROWS}) i")
    listener.close()
    return reply.code, len(reply.notifications)


def case(site):
    server = site.postgres()
    same(heard(server), heard(site.proxy(server)), "the error and the count")


main(case)
