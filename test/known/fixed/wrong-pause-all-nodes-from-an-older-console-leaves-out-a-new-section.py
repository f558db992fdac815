"""PAUSE ALL NODES returns success and leaves one of the node's upstreams writing, if the console was opened before the UPGRADE that added it.

An operator adds a section and sends UPGRADE, as upstreams.md says. Later, in the same psql session, PAUSE ALL NODES succeeds. But that console is served by
the older process, which alone runs this command and knows only the old upstreams. The new section's cluster gets no order, on any node.
A plain PAUSE from the same console does cover it.

Control: the order is sent on a new connection.
Found by a model testing the operator's tools.
"""

from rig import CONTROL, expect, main


def case(site):
    shop, billing = site.postgres(), site.postgres()
    billing.sql("CREATE TABLE ledger (entry text)")
    node = site.proxy(shop, "--config", site.write("node.toml", ""))
    console = node.wire(database="pgcarpool")
    site.write("node.toml", f'[upstreams.billing]\nupstream = "{billing.url()}"\ndatabases = ["invoices=postgres"]\n')
    console.must("UPGRADE")
    client = node.wire(database="invoices")
    client.must("INSERT INTO ledger VALUES ('before')")

    order = (node.wire(database="pgcarpool") if CONTROL else console).query("PAUSE ALL NODES")
    expect(order.ok, f"the order gave {order}")
    expect(not client.query("INSERT INTO ledger VALUES ('in the pause')", timeout=3).ok, "a row was confirmed after PAUSE ALL NODES had returned")


main(case)
