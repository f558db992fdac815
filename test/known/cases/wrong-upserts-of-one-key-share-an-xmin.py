"""Clients upsert one key at the same time, and the `xmin` that they then select is the same although each made its own version of the row.

Control: the clients take turns, so no two upserts share a batch.
"""

from rig import CONTROL, Query, expect, main, same

CLIENTS, ROUNDS = 20, 20
UPSERT = "INSERT INTO doc VALUES (1, {}) ON CONFLICT (id) DO UPDATE SET body = excluded.body"


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE doc (id int PRIMARY KEY, body int)")

    def each_has_a_version(endpoint):
        """Nothing else writes, so xmin must advance by at least one for each upsert."""
        clients = [endpoint.wire() for _ in range(CLIENTS)]
        clients[0].must(UPSERT.format(0))
        versions = [int(server.value("SELECT xmin FROM doc"))]
        for _ in range(ROUNDS):
            for group in [[client] for client in clients] if CONTROL else [clients]:
                for n, client in enumerate(group):
                    client.send(Query(UPSERT.format(n)))
                expect(all(client.read().ok for client in group), "a valid upsert failed")
        clients[0].must(UPSERT.format(0))  # alone, so that it has the latest ID
        return int(clients[0].must("SELECT xmin FROM doc")[0][0]) - versions[0] > CLIENTS * ROUNDS

    same(each_has_a_version(server), each_has_a_version(site.proxy(server)), "each upsert had an xmin of its own")


main(case)
