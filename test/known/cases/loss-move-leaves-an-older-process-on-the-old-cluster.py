"""After an upgrade that added an alias, a move to another cluster leaves the older process's clients writing to the old one.

The manual says to apply a change of `databases` by UPGRADE. The older process lives on for as long as one pooled
connection does. Later the operator moves as the manual says: PAUSE, put the new host in `upstream`, RELOAD, RESUME. All
three succeed (RELOAD adds a WARNING, and SIGHUP only a log line), and /readyz is 200. But the older process has refused
the file, so RESUME lets its clients commit on the old cluster. Their rows are acknowledged, and the node's other clients
never see them. The same follows an upgrade that changed the URL's user or database, or added a setting that is new.

Who meets it: plain use. Two documented procedures, one after the other, with the old server still running, as it is in a move by logical replication.
Control: the alias is in the file from the start, so the upgrade changes no setting.
"""

from rig import CONTROL, Node, expect, main


def case(site):
    old, new = site.postgres(), site.postgres()
    for server in old, new:
        server.sql("CREATE TABLE ledger (entry text)")

    def configure(server, databases):
        return site.write("node.toml", f'upstream = "{server.url()}"\ndatabases = {databases}\n')

    aliases = '["store=postgres"]'
    node = Node(site, "", ["--config", configure(old, aliases if CONTROL else "[]")])
    del node.command[2:4]  # the upstream comes from the file
    client = node.start().wire()
    client.must("INSERT INTO ledger VALUES ('before the move')")
    configure(old, aliases)
    node.console("UPGRADE")

    console = node.wire(database="pgcarpool")
    console.must("PAUSE")
    new.sql("INSERT INTO ledger VALUES ('before the move')")
    configure(new, aliases)
    if not (reload := console.query("RELOAD")).ok:
        return f"the reload was refused: {reload}"
    console.must("RESUME")

    reply = client.query("INSERT INTO ledger VALUES ('after the move')")
    node.sql("INSERT INTO ledger VALUES ('of a new client')")
    if not new.sql("SELECT FROM ledger WHERE entry = 'of a new client'"):
        raise RuntimeError("the node has not moved")
    found = node.sql("SELECT FROM ledger WHERE entry = 'after the move'")
    expect(found or not reply.ok, f"an acknowledged row is only on the old cluster, which has {old.sql('TABLE ledger')}")


main(case)
