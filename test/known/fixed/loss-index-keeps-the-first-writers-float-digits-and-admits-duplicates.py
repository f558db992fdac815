"""A unique index calls a SQL function that prints a constant float. One client has lowered extra_float_digits, and writes first. Directly only its own
entries are odd. Through a node the backend keeps its constant, so the rows of a client with default settings get wrong entries: the index does not find them,
and admits their duplicates. (The function is not truly immutable, but direct clients that keep the default are right among themselves.)

Control: both clients keep the default.
Found by a model trying suspected losses.
"""

import time

from rig import CONTROL, main, same

SCHEMA = """DROP TABLE IF EXISTS t; CREATE TABLE t (k int);
CREATE OR REPLACE FUNCTION label(k int) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT k::text || (1 / 3::float8)::text'; CREATE UNIQUE INDEX ON t (label(k))"""


def repeats(server, endpoint):
    server.sql(SCHEMA)
    time.sleep(0.6)
    odd, usual = endpoint.wire(), endpoint.wire()
    odd.must(f"SET extra_float_digits = {1 if CONTROL else -3}")
    for client, keys in (odd, (1, 2, 3)), (usual, (11, 12, 13)):
        for key in keys:
            client.must("BEGIN")
            assert client.execute("INSERT INTO t VALUES ($1)", key).ok
            client.must("COMMIT")
    return [server.wire().query(f"INSERT INTO t VALUES ({key})").code for key in (11, 12, 13)]


def case(site):
    server = site.postgres(fsync="off", autovacuum="off")
    same(repeats(server, server), repeats(server, site.proxy(server)), "the errors of repeating three keys")


main(case)
