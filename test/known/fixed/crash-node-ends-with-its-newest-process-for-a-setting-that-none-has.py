"""The newest process dies, and the whole node ends with status 1, although the older one has exactly the same settings.

Earlier a RELOAD met a setting that needs a restart, so no process took it. The edit was even undone and reloaded.

Who meets it: an ordinary fault after a plain RELOAD.
Control: the file is not edited.
"""

import os
import signal

from rig import CONTROL, expect, main, until


def case(site):
    node = site.proxy(site.postgres(), "--config", site.write("node.toml", ""))
    client = node.wire()
    node.console("UPGRADE")
    for text in "" if CONTROL else 'park-timeout = "40s"\n', "":
        site.write("node.toml", text)
        node.console("RELOAD")
    os.kill(int(node.console("SHOW VERSION")[0][-1]), signal.SIGKILL)
    until(lambda: "takes new clients again" in node.log() or not node.alive())
    expect(node.alive(), f"the node ended with status {node.process.poll()}, and its client got {client.query('SELECT 1')}")


main(case)
