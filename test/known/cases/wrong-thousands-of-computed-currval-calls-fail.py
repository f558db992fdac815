"""On a connection that has drawn from 400 sequences, one query with 4,000 calls of currval() on a computed name fails with 55000.

Control: the name is a constant.
"""

from rig import CONTROL, main, same

TABLES, CALLS = 400, 4000
NAME = "'t0_id_seq'" if CONTROL else "'t0' || '_id_seq'"


def case(site):
    server = site.postgres()
    server.sql(*(f"CREATE TABLE t{n} (id serial, parent int)" for n in range(TABLES)))

    def outcome(endpoint):
        client = endpoint.wire(timeout=120)
        client.must("".join(f"INSERT INTO t{n} (parent) VALUES (0);" for n in range(TABLES)))
        return client.query(f"SELECT currval({NAME});" * CALLS).code

    same(outcome(server), outcome(site.proxy(server)))


main(case)
