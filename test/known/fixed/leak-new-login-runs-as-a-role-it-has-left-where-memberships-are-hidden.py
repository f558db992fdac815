"""The database closes pg_auth_members, and the URL has an ordinary role. A group is renamed, a new one gets its name, and the login is moved
from the old to the new. A new login with `-c role=team` then runs as the OLD role, of which it is no member, and reads its table.
That lasts for as long as the old backends do. It is leak-login-runs-as-the-renamed-role-that-it-has-left, whose fix needs that catalog.

Control: the catalog stays open.
Found by a model testing rights and shared backends.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE pgcarpool LOGIN; CREATE ROLE app LOGIN NOINHERIT; CREATE ROLE team ROLE app",
        "CREATE TABLE secret AS SELECT 42; GRANT SELECT ON secret TO team",
        "SELECT" if CONTROL else "REVOKE SELECT ON pg_auth_members FROM PUBLIC",
    )
    node = site.proxy(server.url("pgcarpool"))

    def log_in(endpoint):
        clients = [endpoint.wire("app", options="-c role=team") for _ in range(2)]
        replies = [client.query("BEGIN; SELECT current_user; TABLE secret").gist for client in clients]
        for client in clients:
            client.must("ROLLBACK")
        return clients, replies

    _earlier, _ = log_in(node)
    server.sql("ALTER ROLE team RENAME TO old_team; CREATE ROLE team ROLE app; REVOKE old_team FROM app")
    same(log_in(server)[1], log_in(node)[1], "new logins")


main(case)
