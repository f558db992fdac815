"""A client's insert merges under a role that may not read the table's sequence. Back in its own role, its `currval()` fails with 55000.

Control: the insert is in a transaction block.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE other; CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY, n int); GRANT INSERT ON t TO other")

    def play(endpoint):
        client = endpoint.wire()
        client.must("SET ROLE other")
        for _ in range(20):
            client.must("BEGIN; INSERT INTO t (n) VALUES (1); COMMIT" if CONTROL else "INSERT INTO t (n) VALUES (1)")
        client.must("RESET ROLE")
        return client.query("SELECT currval('t_id_seq')").code

    same(play(server), play(site.proxy(server)))


main(case)
