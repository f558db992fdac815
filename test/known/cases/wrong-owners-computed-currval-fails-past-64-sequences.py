"""A client draws from 100 sequences and then runs code that is not proved. Its currval() of the first, by a computed name, fails with 55000.

So does any pinned client's, if that sequence has a CACHE. Control: it is pinned by a lock.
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
        client.must("SELECT pg_advisory_lock_shared(1)" if CONTROL else "SELECT setseed(0)")
        return client.query(f"SELECT currval('s' || n) FROM generate_series(0, {SEQUENCES - 1}) n").code

    same(outcome(server), outcome(site.proxy(server)))


main(case)
