"""A query sets the zone, makes a prepared statement's table again and executes that. It gets 42P01. Directly it runs.

Control: the zone stays.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(autovacuum="off")

    def play(endpoint):
        client = endpoint.wire()
        client.must("CREATE TABLE t (at timestamptz); PREPARE old AS SELECT count(*) FROM t WHERE at < '2020-01-02'")
        client.must("DROP TABLE t")
        setting = "work_mem = 999" if CONTROL else "timezone = 'Asia/Tokyo'"
        return client.query(f"SET {setting}; CREATE TABLE t (at timestamptz); EXECUTE old; DROP TABLE t").code

    same(play(server), play(site.proxy(server)))


main(case)
