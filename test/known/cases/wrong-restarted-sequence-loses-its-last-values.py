"""A sequence is restarted 30 values before its end, and of 60 concurrent inserts fewer than 30 get an ID.

Control: the sequence is moved there with setval, which marks the value as used. Found by a model that read the journal's limits.
"""

from rig import CONTROL, Query, main, same

CLIENTS, LEFT, END = 60, 30, 2**63 - 1


def case(site):
    server = site.postgres()
    node = site.proxy(server)

    def stored(endpoint, table):
        server.sql(f"CREATE TABLE {table} (id bigserial, v int)")
        clients = [endpoint.wire() for _ in range(CLIENTS)]

        def wave():
            for client in clients:
                client.send(Query(f"INSERT INTO {table} (v) VALUES (1)"))
            return sum(client.read().ok for client in clients)

        wave()
        server.sql(f"SELECT setval('{table}_id_seq', {END - LEFT})" if CONTROL else f"ALTER SEQUENCE {table}_id_seq RESTART WITH {END - LEFT + 1}")
        count = wave()
        for client in clients:
            client.close()
        return count

    for attempt in range(5):
        same(stored(server, f"direct{attempt}"), stored(node, f"proxied{attempt}"), "rows stored")


main(case)
