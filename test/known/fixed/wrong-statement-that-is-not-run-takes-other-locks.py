"""A block describes one earlier statement, and parses an EXECUTE of another. Directly only the first locks its table, and through a node both do.

Control: both are also run.
"""

from rig import CONTROL, SYNC, Describe, Parse, main, same


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE described (n int); CREATE TABLE executed (n int)")

    def play(endpoint):
        client = endpoint.wire()
        client.send(Parse("TABLE described", "one"), Parse("TABLE executed", "two"), SYNC).read()
        client.must("BEGIN")
        client.send(Describe("S", "one"), Parse("EXECUTE two"), SYNC).read()
        client.must("EXECUTE one; EXECUTE two" if CONTROL else "")
        held = server.sql("SELECT relation::regclass FROM pg_locks WHERE relation >= 16384 ORDER BY 1")
        client.must("ROLLBACK")
        return held

    same(play(server), play(site.proxy(server)))


main(case)
