"""A database has 2,000 sequences. A transaction of over a second draws from the last by a computed name, and then from another. Its client's currval() gets 55000.

Control: the transaction is brief.
Cause: the server has begun its counts anew, so the node can only try sequences in turn. It stops at 1,024, since 30,000 took a second behind each such commit.
Found by a model testing the fixes for sequences.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(fsync="off")
    server.sql(*(";".join(f"CREATE SEQUENCE s{first + n}" for n in range(100)) for first in range(0, 2000, 100)))

    def outcome(client):
        client.must(f"SELECT nextval('s' || n), nextval('s0'), pg_sleep({0 if CONTROL else 1.2}) FROM abs(1999) n")
        return client.query("SELECT currval('s1999')").code

    same(outcome(server.wire()), outcome(site.proxy(server).wire()))


main(case)
