"""When the newest of three processes dies while the config file has a mistake, the clients of the oldest are ended too, with 57P01.

The file had been refused by a RELOAD, which changed nothing. No setting differs between the two that are left.

Control: the file is sound.
"""

import os
import signal

from rig import CONTROL, expect, main, until


def case(site):
    node = site.proxy(site.postgres(), "--config", site.write("node.toml", "max-clients = 100\n"))
    oldest = node.wire()
    node.console("UPGRADE")
    middle = node.wire()
    node.console("UPGRADE")
    if not CONTROL:
        site.write("node.toml", "max-client = 200\n")
    console = node.wire(database="pgcarpool")
    console.query("RELOAD")
    os.kill(int(console.must("SHOW VERSION")[0][1]), signal.SIGKILL)
    assert until(lambda: "takes new clients again" in node.log(), 60)
    node.sql("SELECT pg_sleep(1)")
    replies = [client.query("SELECT 1") for client in (oldest, middle)]
    expect(all(reply.ok for reply in replies), f"the clients of the two processes that live got {replies}")


main(case)
