"""After an upgrade, the older process reads the config file a moment after the newest has reloaded it. If the file has a mistake by then, it ends its clients.

The newest reads from a pipe here, which is replaced while it does.

Control: the file stays sound.
"""

import os

from rig import CONTROL, Query, expect, main


def case(site):
    path = site.write("node.toml", "max-clients = 100\n")
    node = site.proxy(site.postgres(), "--config", path)
    client = node.wire()
    node.console("UPGRADE")
    console = node.wire(database="pgcarpool")
    os.remove(path)
    os.mkfifo(path)
    console.send(Query("RELOAD"))
    with open(path, "w") as pipe:
        os.replace(site.write("next.toml", "max-clients = 200\n" if CONTROL else "max-client = 300\n"), path)
        pipe.write("max-clients = 200\n")
    reply = console.read()
    assert reply.ok, reply
    node.sql("SELECT pg_sleep(1)")
    reply = client.query("SELECT 1")
    expect(reply.ok, f"the older process's client got {reply}")


main(case)
