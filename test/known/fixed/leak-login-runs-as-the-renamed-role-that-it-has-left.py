"""A group is renamed, a new one gets its name, and the login is moved from the old to the new. A new login with `-c role=NAME` then runs as the OLD role,
of which it is no member, and reads its table. So it is with ALTER ROLE .. SET role. If the group was dropped and made again, current_user gives 42704.

Who meets it: a rare operation, while an earlier client of that login is connected.
Control: the earlier backends are terminated.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN; CREATE ROLE team ROLE app; CREATE TABLE secret AS SELECT 42; GRANT SELECT ON secret TO team")
    node = site.proxy(server)

    def begin(endpoint):
        clients = [endpoint.wire("app", options="-c role=team") for _ in range(2)]
        replies = [client.query("BEGIN; SELECT current_user; TABLE secret").gist for client in clients]
        for client in clients:
            client.must("ROLLBACK")
        return clients, replies

    _earlier, _ = begin(node)
    server.sql("ALTER ROLE team RENAME TO old_team; CREATE ROLE team ROLE app; REVOKE old_team FROM app")
    if CONTROL:
        server.sql("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'app'")
    same(begin(server)[1], begin(node)[1], "new logins")


main(case)
