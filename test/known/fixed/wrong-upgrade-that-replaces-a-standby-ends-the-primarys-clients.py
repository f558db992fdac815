"""An UPGRADE puts another host in a `standby` section. All clients of the default upstream, which has not changed, are ended.

operation.md now states this for any settings that "cannot be reloaded", "so that no row goes to a server that the node has left".
But no row could: only the changed section's clients need go. So does any other change of one section's URL, such as its user.

Who meets it: plain use.
Control: the host stays.
"""

import time

from rig import CONTROL, expect, main, until


def case(site):
    primary = site.postgres()
    first, second = (primary.backup(standby=True).start() for _ in range(2))

    def settings(standby):
        return site.write("node.toml", f'[upstreams.reads]\nupstream = "{standby.url()}"\nstandby = true\ndatabases = ["replica=postgres"]\n')

    node = site.proxy(primary, "--config", settings(first))
    until(lambda: node.get("/readyz/reads")[0] == node.get("/readyz/default")[0] == 200)
    client = node.wire()
    settings(first if CONTROL else second)
    node.console("UPGRADE")
    time.sleep(1)
    reply = client.query("SELECT 2")
    expect(reply.ok, f"a client of the primary got {reply}")


main(case)
