"""A sequence is restarted 30 values before its end, and 30 of 60 concurrent inserts by a role that has only USAGE on it get an ID.

Control: the role has SELECT on it too.
"""

from rig import CONTROL, Query, main, same

CLIENTS, LEFT, END = 60, 30, 2**63 - 1


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN")
    node = site.proxy(server)

    def stored(endpoint, table):
        server.sql(f"CREATE TABLE {table} (id bigserial, v int)", f"GRANT INSERT ON {table} TO app")
        server.sql(f"GRANT {'USAGE, SELECT' if CONTROL else 'USAGE'} ON {table}_id_seq TO app")
        clients = [endpoint.wire(user="app") for _ in range(CLIENTS)]

        def wave():
            for client in clients:
                client.send(Query(f"INSERT INTO {table} (v) VALUES (1)"))
            return sum(client.read().ok for client in clients)

        wave()
        server.sql(f"ALTER SEQUENCE {table}_id_seq RESTART WITH {END - LEFT + 1}")
        count = wave()
        for client in clients:
            client.close()
        return count

    for attempt in range(5):
        same(stored(server, f"direct{attempt}"), stored(node, f"proxied{attempt}"), "rows stored")


main(case)
