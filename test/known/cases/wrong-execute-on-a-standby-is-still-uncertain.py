"""On a standby upstream, a read by EXECUTE, CALL or EXPLAIN ANALYZE whose backend is terminated still gets 08007, though nothing can commit there.

The fix of wrong-read-on-a-standby-is-uncertain-after-a-conflict covers only a plain query or COPY. The released program has it too. Mild.

Who meets it: an ordinary fault, with simple queries in autocommit.
Control: the read is a SELECT.
"""

from rig import CONTROL, Query, main, same, until


def case(site):
    standby = site.postgres().backup(standby=True).start()

    def play(endpoint):
        client = endpoint.wire()
        client.must("PREPARE report AS SELECT pg_sleep(10)")
        client.send(Query("SELECT pg_sleep(10)" if CONTROL else "EXECUTE report"))
        until(lambda: standby.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
        return client.read().code

    same(play(standby), play(site.proxy(standby, "--standby")))


main(case)
