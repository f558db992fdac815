"""A node that meets a new cluster says "to move there on purpose, PAUSE the node or restart it", but its console refuses every login.

operation.md says the same of a node that was not paused for a move: it "stays unready until you pause or restart it". Unless
that admin has happened to log in during the last 15 minutes, to this very process, the console gives 57P03, and no signal pauses.
The manual does not mention that limit, nor that the console is shut whenever the database is down.

Who meets it: plain use, when one node is forgotten in a pg_upgrade.
Control: the admin has looked at the console before the old server stopped.
"""

from rig import CONTROL, Bug, Refused, expect, main, until


def case(site):
    old, new = site.postgres(), site.postgres()
    node = site.proxy(old)
    if CONTROL:
        node.console("SHOW VERSION")
    old.stop()
    new.stop()
    new.port = old.port
    new.configure()
    new.start()
    if not until(lambda: "cluster" in node.get("/readyz")[1]):
        raise RuntimeError("the node has not met the new cluster")
    advice = node.get("/readyz")[1]
    try:
        console = node.wire(database="pgcarpool")
    except Refused as refusal:
        raise Bug(f"/readyz says {advice!r}, and the console {refusal}") from None
    console.must("PAUSE")
    until(lambda: "pgcarpool_primary_generation 2" in node.get("/metrics")[1])
    console.must("RESUME")
    expect(until(node.ready), "the node did not move in the pause")


main(case)
