"""A listener has a transaction open while 42 MB of notifications are sent, by another or by itself. At its commit it is ended with 53200. Directly it gets all.

Control: 7 MB.
"""

from rig import CONTROL, main, same

ROWS = 1_000 if CONTROL else 6_000
BURST = f"SELECT count(pg_notify('changes', lpad(i::text, 7000))) FROM generate_series(1, {ROWS}) i"


def heard(server, endpoint, first, sends, last):
    listener = endpoint.wire()
    listener.must(first)
    listener.must("BEGIN; SELECT 2")
    (listener if sends else server.wire()).must(BURST)
    replies = [listener.query(last), listener.query("SELECT 2")]
    listener.close()
    return [reply.code for reply in replies], [int(payload) for reply in replies for _, payload in reply.notifications] == list(range(1, ROWS + 1))


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    for way in ("LISTEN changes", False, "COMMIT"), ("LISTEN changes", True, "LISTEN other; COMMIT"), ("UNLISTEN *", True, "LISTEN changes; COMMIT"):
        same(heard(server, server, *way), heard(server, node, *way), f"the errors, and whether all came in order, for {way}")


main(case)
