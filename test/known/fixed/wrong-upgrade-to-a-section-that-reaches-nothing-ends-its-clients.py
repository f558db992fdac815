"""An UPGRADE gives a database a new section whose port is mistyped. It succeeds, and ends the database's working clients. None can come back.

The same slip in an upstream that keeps its name makes UPGRADE fail, and nothing changes.

Who meets it: an operator's slip.
Control: the default upstream has the wrong port.
"""

import time

from rig import CONTROL, Node, Server, expect, main


def case(site):
    server, nowhere = site.postgres(), Server(site)
    server.sql("CREATE DATABASE shop")
    right, wrong = (f'upstream = "{host.url()}"\n' for host in (server, nowhere))
    node = Node(site, "", ["--config", site.write("node.toml", right)])
    del node.command[2:4]  # upstream is in the file
    client = node.start().wire(database="shop")
    site.write("node.toml", wrong if CONTROL else f'{right}[upstreams.shop]\n{wrong}databases = ["shop"]\n')
    upgrade = node.wire(database="pgcarpool").query("UPGRADE")
    time.sleep(1)
    reply = client.query("SELECT 2")
    expect(reply.ok, f"UPGRADE gave {upgrade}, a connected client {reply}, and /readyz/shop {node.get('/readyz/shop')[0]}")


main(case)
