"""A database has been moved to another cluster, by a new section and UPGRADE. When the new process dies, its rows go to the old copy again.

An older process lives on for a client of another database. It "takes new clients again", but by the settings with which
it started, so the name leads to the default upstream. Rows are acknowledged there, and reads miss all since the move.
/readyz is 200, and the file on disk still names the new cluster. Host rules that the upgrade brought in are undone in the same way.

Who meets it: plain use and one ordinary fault, such as the kernel's killing the largest process. Had the whole node died, its restart would be right.
Control: the new process is not killed.
"""

import os
import signal

from rig import CONTROL, Refused, expect, main, until


def case(site):
    shared, billing = site.postgres(), site.postgres()
    for server in shared, billing:
        server.sql("CREATE DATABASE invoices")
        server.sql("CREATE TABLE ledger (entry text)", database="invoices")
    node = site.proxy(shared, "--config", site.write("node.toml", ""))
    of_another_database = node.wire()

    site.write("node.toml", f'[upstreams.billing]\nupstream = "{billing.url()}"\ndatabases = ["invoices"]\n')
    node.console("UPGRADE")
    node.sql("INSERT INTO ledger VALUES ('after the move')", database="invoices")

    if not CONTROL:
        os.kill(int(node.console("SHOW VERSION")[0][-1]), signal.SIGKILL)
        if not until(lambda: "has failed" in node.log() and node.ready() or not node.alive()):
            return "the node takes no clients"
    try:
        node.sql("INSERT INTO ledger VALUES ('later')", database="invoices")
    except (Refused, ConnectionError):
        return "the client was refused"
    of_another_database.close()
    stray = shared.sql("TABLE ledger", database="invoices")
    expect(not stray, f"the old copy has the acknowledged {stray}, and the database's own cluster only {billing.sql('TABLE ledger', database='invoices')}")


main(case)
