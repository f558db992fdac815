"""A restarted node confirms rows on a replaced primary of a second cluster, because that section has inherited the first cluster's upstream-fenced.

The config file is that for Patroni, with `upstream-fenced = true` at the top, where the default upstream's settings must stand, plus
a section [upstreams.billing] for another cluster, which is failed over by hand and has no such setting. billing's primary is stopped
and its standby promoted, by the rules. Later the old machine boots and starts its server, while the true primary is down for a moment and the node restarts.
The node takes the old primary on the evidence "upstream-fenced is set", which nobody has said of this cluster, and confirms rows there.

Control: the top level has no upstream-fenced. The node then waits for the silent host.
Found by a model testing the operator's tools.
"""

from rig import CONTROL, HOST, expect, main, until


def case(site):
    managed, old = site.postgres(), site.postgres()
    old.sql("CREATE DATABASE invoices")
    old.sql("CREATE TABLE ledger (entry text)", database="invoices")
    new = old.backup(standby=True).start()
    config = site.write(
        "node.toml",
        ("" if CONTROL else "upstream-fenced = true\n")
        + f"""
[upstreams.billing]
upstream = "postgres://postgres@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable"
databases = ["invoices"]
""",
    )
    node = site.proxy(managed, "--config", config)
    until(lambda: node.get("/readyz/billing")[0] == 200)

    old.stop()
    new.promote()
    new.sql("INSERT INTO ledger VALUES ('after the failover')", database="invoices")

    old.start()
    new.stop()
    node.process.terminate()
    node.process.wait()
    node.start()
    if not until(lambda: (state := node.get("/readyz/billing"))[0] == 200 or "USE" in state[1], 60):
        raise RuntimeError("the node has not called the roll")
    if node.get("/readyz/billing")[0] != 200:
        return "the node waits for the true primary"
    node.sql("INSERT INTO ledger VALUES ('after the restart')", database="invoices")
    rows = new.start().sql("TABLE ledger", database="invoices")
    expect(len(rows) == 2, f"two rows were confirmed, and the true primary has {rows}; the replaced one has {old.sql('TABLE ledger', database='invoices')}")


main(case)
