"""An operator uses the console and upgrades the node. Then the database stops, and the console refuses that login.

Who meets it: an outage between an upgrade and the next console login.
Control: no upgrade.
"""

from rig import CONTROL, Bug, Refused, main, until


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    node.console("SHOW VERSION" if CONTROL else "UPGRADE")
    server.stop()
    assert until(lambda: not node.ready(), 60)
    try:
        node.console("SHOW VERSION")
    except Refused as refusal:
        raise Bug(f"a login that has just worked got {refusal}") from None


main(case)
