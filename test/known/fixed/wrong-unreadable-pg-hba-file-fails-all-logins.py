"""An operator replaces pg_hba.conf with a copy that the server may not read. The server goes on with the rules that it has loaded, and admits clients.
The node refuses logins, the console's too, with the error of its own query, which names the file's path.

Who meets it: an operator's slip, on PostgreSQL 15, where the server trusts the node.
Control: the file stays readable.
"""

import os

from rig import CONTROL, Refused, main, same


def attempt(endpoint):
    try:
        return endpoint.value("SELECT current_user", user="app")
    except Refused as refused:
        return str(refused)


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN")
    node = site.proxy(server)
    if not CONTROL:
        os.chmod(f"{server.data}/pg_hba.conf", 0)
    same(attempt(server), attempt(node), "a login")


main(case)
