"""An operator pauses the whole node, to move one database to a cluster of its own. The UPGRADE that adds its section ends the pause for it.

Clients of that database then commit on the new cluster before RESUME, while it may still be being filled, and /readyz turns 200.
Besides, `PAUSE billing` then fails with 42704, "this console has no upstream", for as long as the older process lives, although it has paused.

Who meets it: plain use. upstreams.md says that a new section needs an upgrade or a restart, and a restart forgets a pause.
Control: the section is in the file from the start.
"""

from rig import CONTROL, Query, expect, main


def case(site):
    shared, billing = site.postgres(), site.postgres()
    for server in shared, billing:
        server.sql("CREATE DATABASE invoices")
        server.sql("CREATE TABLE ledger (entry text)", database="invoices")
    section = f'[upstreams.billing]\nupstream = "{billing.url()}"\ndatabases = ["invoices"]\n'
    node = site.proxy(shared, "--config", site.write("node.toml", section if CONTROL else ""))

    console = node.wire(database="pgcarpool")
    console.must("PAUSE")
    site.write("node.toml", section)
    if not (upgrade := console.query("UPGRADE")).ok:
        return f"the upgrade was refused: {upgrade}"

    client = node.wire(database="invoices")
    reply = client.send(Query("INSERT INTO ledger VALUES ('in the pause')")).read(timeout=3)
    stored = billing.sql("TABLE ledger", database="invoices")
    expect(not stored, f"before RESUME a client got {reply}, the server has {stored}, and /readyz gives {node.get('/readyz')[0]}")
    node.console("RESUME")
    expect(client.read().ok, "the held insert failed")


main(case)
