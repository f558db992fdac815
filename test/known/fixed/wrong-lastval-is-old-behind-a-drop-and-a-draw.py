"""A Query drops a sequence that its transaction has made, and draws from another. Its `lastval()` gave an earlier transaction's ID.

Control: it drops nothing.
"""

from rig import CONTROL, main, same


def play(endpoint, drop, draws):
    client = endpoint.wire()
    client.must("SELECT nextval('old')")
    client.must("BEGIN; SAVEPOINT a; CREATE TABLE brief (id serial)")
    rows = client.must(f"{'' if CONTROL else drop}; SELECT max(nextval('new')) FROM generate_series(1, {draws}); SELECT lastval(); ROLLBACK")
    client.close()
    return rows[0] == rows[1]


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE SEQUENCE old", "CREATE SEQUENCE new START 1000")
    node = site.proxy(server)
    for drop in ("DROP TABLE brief", "ROLLBACK TO a"):
        for draws in range(1, 4):
            same(play(server, drop, draws), play(node, drop, draws), f"after {drop} and {draws} draws, it is the last")


main(case)
