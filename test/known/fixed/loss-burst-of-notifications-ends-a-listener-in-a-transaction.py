"""A listener has a transaction open while 42 MB of notifications are sent, by another or by itself. At its commit it is ended with 53200. Directly it gets all.

Control: 7 MB.
"""

from rig import CONTROL, main, same

ROWS = 1_000 if CONTROL else 6_000
BURST = f"SELECT count(pg_notify('changes', lpad(i::text, 7000))) FROM generate_series(1, {ROWS}) i"


def heard(server, endpoint, sends, last):
    listener = endpoint.wire()
    listener.must("LISTEN changes")
    listener.must("BEGIN; SELECT 2")
    (listener if sends else server.wire()).must(BURST)
    replies = [listener.query(last), listener.query("SELECT 2")]
    listener.close()
    return [reply.code for reply in replies], sum(len(reply.notifications) for reply in replies)


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    for way in (False, "COMMIT"), (True, "LISTEN other; COMMIT"):
        same(heard(server, server, *way), heard(server, node, *way), f"the errors and the count for {way}")


main(case)
