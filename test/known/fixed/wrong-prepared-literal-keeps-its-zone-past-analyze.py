"""A prepared statement has a literal time. Its client changes the zone, and its table is analyzed. Directly the literal is then read in the new zone.

Control: there is no ANALYZE.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(autovacuum="off")
    server.sql("CREATE TABLE t (n int)")

    def play(endpoint):
        client = endpoint.wire()
        client.must("PREPARE began AS SELECT extract(epoch FROM '2020-01-02'::timestamptz), count(*) < 0 FROM t")
        client.must("SET timezone = 'Asia/Tokyo'")
        if not CONTROL:
            server.sql("INSERT INTO t VALUES (1)", "ANALYZE t")
        return client.must("EXECUTE began")

    same(play(server), play(site.proxy(server)))


main(case)
