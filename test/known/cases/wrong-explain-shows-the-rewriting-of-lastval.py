"""`EXPLAIN ANALYZE` and `EXPLAIN EXECUTE` show what the node has made of a call of `lastval()`.

In the transaction of its PREPARE, such a statement can also lose `from_sql` in pg_prepared_statements.
Control: the client has drawn nothing.
"""

from rig import CONTROL, main, same


def play(endpoint):
    client = endpoint.wire()
    client.must("SELECT 2" if CONTROL else "SELECT nextval('s')")
    plan = client.must("EXPLAIN (ANALYZE, VERBOSE, COSTS OFF, TIMING OFF, SUMMARY OFF) SELECT lastval() WHERE false")[1]
    client.must("BEGIN; PREPARE p AS SELECT lastval() WHERE false")
    client.must("EXECUTE p")
    return client.must("SELECT from_sql FROM pg_prepared_statements; COMMIT"), plan


def case(site):
    server = site.postgres()
    server.sql("CREATE SEQUENCE s")
    same(play(server), play(site.proxy(server)))


main(case)
