"""A client draws from 300 sequences, and then 20 times from one by a computed name. Its currval() of the first failed with 55000.

Control: that name is a constant.
"""

from rig import CONTROL, main, same

SEQUENCES = 300


def case(site):
    server = site.postgres(fsync="off")
    server.sql(*(f"CREATE SEQUENCE s{n}" for n in range(SEQUENCES)))

    def outcome(endpoint):
        client = endpoint.wire()
        for first in range(0, SEQUENCES, 20):
            client.must("SELECT " + ", ".join(f"nextval('s{n}')" for n in range(first, first + 20)))
        for _ in range(20):
            client.must("SELECT nextval('s9')" if CONTROL else "SELECT nextval('s' || n) FROM abs(9) n")
        return client.query("SELECT currval('s0')").code

    same(outcome(server), outcome(site.proxy(server)))


main(case)
