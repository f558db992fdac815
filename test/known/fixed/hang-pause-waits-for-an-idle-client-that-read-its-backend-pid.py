"""The primary goes silent, and an idle client has once called pg_backend_pid(). A PAUSE then takes 30 s, although no statement is open.

That is as long as held statements wait, so a switchover under PAUSE fails them. Breaks P100 (it returns when open ones have ended, or after 5 s).

Control: the client runs SELECT 1 in place of SELECT pg_backend_pid().
"""

import time

from rig import CONTROL, expect, main, until


def case(site):
    link = site.relay(site.postgres())
    node = site.proxy(link)
    console, client = node.wire(database="pgcarpool"), node.wire()
    client.must("SELECT 1" if CONTROL else "SELECT pg_backend_pid()")
    time.sleep(1)  # the node's own work behind that reply
    link.up.clear()
    link.down.clear()
    if not until(lambda: not node.ready(), 40):
        raise RuntimeError("the node has not noticed the outage")
    time.sleep(7)
    reply = console.query("PAUSE", timeout=20)
    expect(reply.ok, f"with one idle client, PAUSE has not returned after 20 s: {reply}")


main(case)
