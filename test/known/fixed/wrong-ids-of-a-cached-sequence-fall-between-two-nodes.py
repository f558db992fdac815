"""Two clients take turns to insert into a table whose identity has CACHE 32, each through its own node
(two roles on one node do as well). Each insert is sent after the other's was acknowledged, yet IDs fall: 1, 33, 65, 34, 66, 35 ... A direct setval is missed too.
It happens to the table's owner with CACHE 16 or 32 (not 20), and with any CACHE to a role that has no right on the identity's sequence.
Control: CACHE 1.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN")
    nodes, wrong = [site.proxy(server), site.proxy(server)], {}
    for role in "postgres", "app":
        table = f"of_{role}"
        server.sql(
            f"CREATE TABLE {table} (id bigint GENERATED ALWAYS AS IDENTITY (CACHE {1 if CONTROL else 32}) PRIMARY KEY, v int)",
            f"GRANT INSERT, SELECT ON {table} TO app",
        )
        clients = [node.wire(user=role) for node in nodes]

        def insert(client, table=table):
            return int(client.execute(f"INSERT INTO {table} (v) VALUES ($1) RETURNING id", 1).rows[0][0])

        ids = [insert(client) for client in clients * 4]
        server.sql(f"SELECT setval('{table}_id_seq', 10000)")
        ids += [10000] + [insert(client) for client in clients]
        if ids != sorted(ids):
            wrong[role] = ids
    expect(not wrong, f"IDs in the order of their acknowledgments, with a setval to 10000: {wrong}")


main(case)
