"""UPGRADE moves a node's new clients to a promoted standby, while its connected ones go on writing to the primary.

A listed standby has been promoted, for a drill or by a false alarm, and the primary keeps answering. As the manual says,
the node stays where it is. After an UPGRADE, with no change of settings and no warning, one node acknowledges rows on both
servers: its new clients miss every row since the promotion, and whichever server is kept lacks acknowledged rows.

Who meets it: an ordinary fault, followed by plain use.
Control: no UPGRADE.
"""

from rig import CONTROL, HOST, expect, main


def case(site):
    primary = site.postgres()
    primary.sql("CREATE TABLE ledger (entry text)")
    copy = primary.backup(standby=True).start()
    node = site.proxy(f"postgres://postgres@{HOST}:{primary.port},{HOST}:{copy.port}/postgres?sslmode=disable")
    client = node.wire()
    copy.promote()
    client.must("INSERT INTO ledger VALUES ('before')")

    if not CONTROL and not (upgrade := node.wire(database="pgcarpool").query("UPGRADE")).ok:
        return f"the upgrade was refused: {upgrade}"
    acknowledged = {("before",)}
    for who, entry in (node.wire(), "of a new client"), (client, "of a connected client"):
        if who.query(f"INSERT INTO ledger VALUES ('{entry}')").ok:
            acknowledged.add((entry,))

    stored = [server.sql("TABLE ledger") for server in (primary, copy)]
    expect(any(acknowledged <= set(rows) for rows in stored), f"neither server has all acknowledged rows: the primary has {stored[0]}, the copy {stored[1]}")


main(case)
