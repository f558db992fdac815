"""On a standby upstream, a read by EXECUTE, CALL or EXPLAIN ANALYZE whose backend is terminated gets the server's own error, and not 08007.

Control: the read is a SELECT.
"""

from rig import CONTROL, Query, main, same, until

READS = ["SELECT pg_sleep(100)"] if CONTROL else ["EXECUTE report", "CALL report()", "EXPLAIN ANALYZE SELECT pg_sleep(100)"]


def case(site):
    primary = site.postgres()
    primary.sql("CREATE PROCEDURE report() LANGUAGE sql AS 'SELECT pg_sleep(100)'")
    standby = primary.backup(standby=True).start()
    node = site.proxy(standby, "--standby")

    def play(endpoint, sql):
        client = endpoint.wire(timeout=60)
        client.must("PREPARE report AS SELECT pg_sleep(100); SELECT pg_sleep(0)")
        client.send(Query(sql))
        assert until(lambda: standby.sql("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), 60)
        return client.read().code

    for sql in READS:
        same(play(standby, sql), play(node, sql), sql)


main(case)
