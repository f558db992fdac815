"""A node that is cut off from the database goes on answering SELECT 1, so an application's pool keeps its useless connections.

Control: the client is connected straight through the broken link.
"""

import time

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    link = site.relay(server)
    node = site.proxy(link)
    client = (link if CONTROL else node).wire()
    client.must("SELECT count(*) FROM pg_class")

    link.inspect = lambda direction, data: False
    link.cut()
    if not until(lambda: not node.ready()):
        raise RuntimeError("the node was not cut off")
    start = time.monotonic()
    noticed = until(lambda: not client.query("SELECT 1", timeout=5).ok, 45, step=1)
    expect(noticed, f"SELECT 1 still succeeds {time.monotonic() - start:.0f} s after /readyz failed")


main(case)
