"""After a burst, one node keeps as many backends as a role's CONNECTION LIMIT allows, for one client. A second client, at another node, gets 53300.

Who meets it: plain use of several nodes with such a limit, and no max-role-backends.
Control: no burst.
"""

from rig import CONTROL, Refused, main, same, until


def case(site):
    server = site.postgres()

    def play(first, second, role):
        server.sql(f"CREATE ROLE {role} LOGIN CONNECTION LIMIT 6")
        clients = [first.wire(role) for _ in range(1 if CONTROL else 6)]
        for sql in "BEGIN; SELECT count(*) FROM pg_class", "COMMIT":
            for client in clients:
                client.must(sql)
        for client in clients[1:]:
            client.close()

        def served():
            try:
                return second.sql("SELECT count(*) > 0 FROM pg_class", user=role)
            except Refused:
                return None

        return until(served, 60, 0.2)

    same(play(server, server, "alice"), play(site.proxy(server, "--backend-idle", "1h"), site.proxy(server), "bob"))


main(case)
