"""A client inserts under a role that may not read the table's sequence. Back in its own role, its `currval()` fails with 55000.

Control: that role may read it.
"""

from rig import CONTROL, main, same


def play(endpoint):
    client = endpoint.wire()
    client.must("BEGIN; SET ROLE other; INSERT INTO t DEFAULT VALUES; COMMIT")
    client.must("RESET ROLE")
    return client.query("SELECT currval('t_id_seq')").code


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE other; CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY); GRANT INSERT ON t TO other")
    if CONTROL:
        server.sql("GRANT USAGE ON t_id_seq TO other")
    same(play(server), play(site.proxy(server)))


main(case)
