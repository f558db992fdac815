"""UPGRADE ends every connected client with 57P01 if a server setting, the user or the database in the upstream URL has changed.

The changelog's table asks for just that: take default_transaction_read_only out of the URL, since `check` fails on it in step 1. Step 2 then says
"No client sees an error". RELOAD refuses such a change, and points to UPGRADE. operation.md lists three things that end the old binary's clients,
and this is none of them; only the journal's fine print has it.

Who meets it: whoever follows that row of the table, or changes the proxy's role, its database or any keyword of the URL that is a server setting.
Control: the URL stays as it is.
Cause: `followSettings` in cmd/pgcarpool/follow.go drains an upstream whose reload fails, and `Reread` in internal/upstream/backend/reread.go fails for such a change.
Fix to consider: let an older process keep its own login and settings, and take only the hosts; or add the case to the manual and the table.
Found by a model testing the operator's tools.
"""

import os
import time

from rig import CONTROL, PGCARPOOL, Node, Skip, expect, main


def case(site):
    if not (old := os.environ.get("PGCARPOOL_OLD")):
        raise Skip("PGCARPOOL_OLD does not name the previous release")
    server, path = site.postgres(), f"{site.dir}/pgcarpool"
    config = site.write("node.toml", f'upstream = "{server.url()}&default_transaction_read_only=off"\n')
    os.symlink(os.path.abspath(old), path)
    node = Node(site, "", ())
    node.command = [path, "serve", "--config", config, *node.command[-4:]]
    client = node.start().wire()
    client.must("SELECT now()")

    if not CONTROL:
        site.write("node.toml", f'upstream = "{server.url()}"\n')
    os.remove(path)
    os.symlink(PGCARPOOL, path)
    node.console("UPGRADE")
    time.sleep(1)
    answer = client.query("SELECT now()")
    expect(answer.ok, f"an idle client from before the upgrade gets {answer}")


main(case)
