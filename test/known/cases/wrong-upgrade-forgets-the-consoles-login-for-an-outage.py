"""After an UPGRADE the console refuses, while the database is down, the login that worked a moment before.

The operator runs PAUSE and UPGRADE (the changelog says "PAUSE first"), and stops PostgreSQL for its own update. Now the console
gives 57P03, so nothing can be shown, reloaded or resumed until a server is back.

Who meets it: an outage or restart after an upgrade, with no console login between them. It shows on f9b920d too.
Control: RELOAD in place of UPGRADE.
"""

from rig import CONTROL, Bug, Refused, main, until


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    node.console("PAUSE")
    node.console("RELOAD" if CONTROL else "UPGRADE")
    server.stop()
    until(lambda: not node.ready())
    try:
        node.console("SHOW CLIENTS")
    except Refused as refusal:
        raise Bug(f"the console refuses the login that ran UPGRADE a second ago: {refusal}") from None


main(case)
