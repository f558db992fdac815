"""RESUME keeps a healthy upstream's clients waiting for connect-timeout, 5 s, because another upstream's server has just gone silent.

Who meets it: an ordinary fault in a pause.
Control: both answer.
"""

import time

from rig import CONTROL, Query, expect, main, until


def case(site):
    link = site.relay(site.postgres())
    node = site.proxy(
        site.postgres(), "--connect-timeout", "10m", "--config", site.write("node.toml", f'[upstreams.shop]\nupstream = "{link.url()}"\ndatabases = ["shop"]\n')
    )
    until(lambda: node.get("/readyz/shop")[0] == node.get("/readyz/default")[0] == 200)
    console, client = node.wire(database="pgcarpool"), node.wire()
    console.must("PAUSE")
    client.send(Query("SELECT count(*) FROM pg_class"))
    if not CONTROL:
        link.up.clear()
    began = time.monotonic()
    console.send(Query("RESUME"))
    reply = client.read()
    waited = time.monotonic() - began
    expect(reply.ok, f"a client of the healthy upstream waited {waited:.1f} s after RESUME")


main(case)
