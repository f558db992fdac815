"""A client draws from 100 sequences and is then pinned. Its currval() of the first, by a computed name, fails with 55000.

Control: it is not pinned.
"""

from rig import CONTROL, main, same

SEQUENCES = 100


def case(site):
    server = site.postgres()
    server.sql(*(f"CREATE SEQUENCE s{n}" for n in range(SEQUENCES)))

    def outcome(endpoint):
        client = endpoint.wire()
        for n in range(SEQUENCES):
            client.must(f"SELECT nextval('s{n}')")
        client.must("SELECT 1" if CONTROL else "SELECT pg_advisory_lock_shared(1)")
        return client.query(f"SELECT currval('s' || n) FROM generate_series(0, {SEQUENCES - 1}) n").code

    same(outcome(server), outcome(site.proxy(server)))


main(case)
