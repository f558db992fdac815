"""The shared backend is lost during a client's first LISTEN. Nothing has run and the session goes on, so the code is 08001, and not 08006 or 57P01.

Control: the link holds.
"""

from rig import CONTROL, main, same


def case(site):
    link = site.relay(site.postgres())
    client = site.proxy(link).wire(timeout=120)
    link.inspect = lambda _, data: CONTROL or b"news" not in data
    reply = client.query("LISTEN news")
    same((None if CONTROL else "08001", "I"), (reply.code, reply.end))
    client.must("LISTEN other")


main(case)
