"""pg_terminate_backend, by the ID from pg_backend_pid(), ends a client that runs SELECT pg_sleep(60) outside a transaction.
Directly it gets 57P01. Through a node it gets 08007, which says that the outcome is unknown.

Control: the query runs in a transaction.
"""

from rig import CONTROL, Query, main, same, until


def case(site):
    server = site.postgres()

    def code(endpoint):
        worker = endpoint.wire()
        if CONTROL:
            worker.must("BEGIN")
        pid = worker.must("SELECT pg_backend_pid()")[0][0]
        worker.send(Query("SELECT pg_sleep(60)"))
        assert until(lambda: server.sql(f"SELECT FROM pg_stat_activity WHERE pid = {pid} AND wait_event = 'PgSleep'"))
        endpoint.sql(f"SELECT pg_terminate_backend({pid})")
        return worker.read().code

    same(code(server), code(site.proxy(server)), "the error")


main(case)
