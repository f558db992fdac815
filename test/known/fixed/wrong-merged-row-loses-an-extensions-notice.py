"""Clients insert a point whose coordinates PostGIS coerces into range, and each gets the notice of it.

Control: each insert is in a transaction block.
"""

from rig import CONTROL, Query, Skip, main, same

CLIENTS, WAVES = 20, 5
INSERT = "INSERT INTO t VALUES ('POINT(200 100)')"


def case(site):
    server = site.postgres()
    if not server.wire().query("CREATE EXTENSION postgis").ok:
        raise Skip("the server has no PostGIS")
    server.sql("CREATE TABLE t (v geography)")
    node = site.proxy(server)

    def told(endpoint):
        clients, count = [endpoint.wire() for _ in range(CLIENTS)], 0
        for _ in range(WAVES):
            for client in clients:
                client.send(Query(f"BEGIN; {INSERT}; COMMIT" if CONTROL else INSERT))
            count += sum(bool(client.read().notices) for client in clients)
        return count

    same(told(server), told(node), "inserts that got a notice")


main(case)
