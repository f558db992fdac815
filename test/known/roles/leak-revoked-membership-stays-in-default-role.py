"""A role's default is to act as a group; long after its membership is revoked, new logins still read and write as that group.

Control: the default is reset together with the revocation.
"""

import time

from rig import CONTROL, main, same

WORK = "SELECT current_user", "SELECT count(*) FROM ledger", "INSERT INTO ledger VALUES (1)"


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    server.sql("CREATE ROLE finance", "CREATE ROLE app LOGIN IN ROLE finance", "ALTER ROLE app SET role = finance")
    server.sql("CREATE TABLE ledger (amount int)", "GRANT ALL ON ledger TO finance")

    def visit(endpoint):
        client = endpoint.wire(user="app")
        answers = [client.query(sql).gist for sql in WORK]
        client.close()
        return answers

    resident = node.wire(user="app")
    for sql in WORK:
        resident.must(sql)
    server.sql("REVOKE finance FROM app", *["ALTER ROLE app RESET role"] * CONTROL)
    for _ in range(15):  # three times login-cache
        visit(node)
        time.sleep(1)
    direct = visit(server)
    if direct[1][2] != ["42501"]:
        raise RuntimeError(f"the revocation had no effect: {direct}")
    same(direct, visit(node), "a new login, 15 s after the revocation")


main(case)
