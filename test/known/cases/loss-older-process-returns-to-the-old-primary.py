"""A standby is added to `upstream`, and UPGRADE applies the file. After a failover the older process writes to the old primary when that returns.

The manual says that an upgrade "reads the settings again, so this also applies those that do not reload", and SHOW CONFIG and
/readyz speak for the newest process alone. But the older one keeps its list of hosts. Its clients do not follow the failover,
though the node is ready. It never learns of timeline 2 either, so when the old primary's machine comes back, they commit there.

Who meets it: plain use, and then an ordinary failover whose old primary restarts.
Control: RELOAD is sent as well as UPGRADE.
"""

from rig import CONTROL, HOST, Node, Query, expect, main, until


def case(site):
    old = site.postgres()
    old.sql("CREATE TABLE ledger (entry text)")
    node = Node(site, "", ["--config", site.write("node.toml", f'upstream = "{old.url()}"\n')])
    del node.command[2:4]  # the upstream comes from the file
    client = node.start().wire()

    new = old.backup(standby=True).start()
    site.write("node.toml", f'upstream = "postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable"\n')
    node.console("UPGRADE")
    if CONTROL:
        node.console("RELOAD")

    old.stop("immediate")
    new.promote()
    if not until(lambda: "timeline=2" in node.log() and node.ready()):
        raise RuntimeError("the node has not followed the failover")
    node.sql("INSERT INTO ledger VALUES ('of a new client')")
    reply = client.send(Query("INSERT INTO ledger VALUES ('of a connected client')")).read(timeout=3)
    old.start()
    if reply.end == "silent":
        reply = client.read()

    found = new.sql("SELECT FROM ledger WHERE entry = 'of a connected client'")
    expect(found or not reply.ok, f"an acknowledged row is only on the old primary, which has {old.sql('TABLE ledger')}")


main(case)
