"""After an UPGRADE, a RELOAD that lowers max-backends succeeds, and ends every client of the older process, with their locks.

The older process has pinned clients, so it refuses the lower limit, as a lone process does. But the newest has none and has already
taken it. So the older one drains itself. The console shows neither an error nor a warning.

Who meets it: plain use.
Control: no UPGRADE before. The reload is then refused.
"""

import time

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--config", site.write("node.toml", "max-backends = 40\n"))
    clients = [node.wire() for _ in range(16)]
    for i, client in enumerate(clients[:12]):
        client.must(f"SELECT pg_advisory_lock({i})")
    if not CONTROL:
        node.console("UPGRADE")
    site.write("node.toml", "max-backends = 12\n")
    reload = node.wire(database="pgcarpool").query("RELOAD")
    time.sleep(2)
    ended = [reply for client in clients if not (reply := client.query("SELECT 1")).ok]
    locks = server.value("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'")
    expect(not ended, f"RELOAD gave {reload} {reload.notices}; {len(ended)} of 16 clients were ended, and {locks} of 12 locks are left: {ended[:1]}")


main(case)
