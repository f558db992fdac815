"""Long after a membership is revoked, new logins with options='-c role=finance' still get in and read as that role.

Control: the role's backends are terminated together with the revocation.
"""

import time

from rig import CONTROL, Refused, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    server.sql("CREATE ROLE finance", "CREATE ROLE app LOGIN IN ROLE finance")
    server.sql("CREATE TABLE ledger AS SELECT 100 AS amount", "GRANT SELECT ON ledger TO finance")

    def visit(endpoint):
        try:
            client = endpoint.wire(user="app", options="-c role=finance")
        except Refused as refusal:
            return refusal.args[0].code
        answer = client.query("SELECT current_user, amount FROM ledger").gist
        client.close()
        return answer

    if visit(node)[0] != [("finance", "100")]:
        raise RuntimeError("the member cannot act as its group")
    server.sql("REVOKE finance FROM app")
    if CONTROL:
        server.sql("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'app'")
    for _ in range(75):  # three times login-cache
        visit(node)
        time.sleep(0.2)
    if (direct := visit(server)) != "42501":
        raise RuntimeError(f"the revocation had no effect: {direct}")
    same(direct, visit(node), "a new login, 15 s after the revocation")


main(case)
