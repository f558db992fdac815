"""A worker stores its backend's process ID in a table, and a watchdog later gives that to `pg_cancel_backend`. Another client's insert gets 57014.

An ID from pg_stat_activity does the same once that transaction has ended, and so does one that a client's second write returns.
Control: the worker's insert also returns the ID.
"""

from rig import CONTROL, Query, main, same, until

SLOW = "INSERT INTO t SELECT 1 FROM pg_sleep(1000)"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v int)", "CREATE TABLE workers (pid int)")

    def bystanders(endpoint):
        worker, others = endpoint.wire(), [endpoint.wire() for _ in range(8)]
        worker.must("DELETE FROM workers; INSERT INTO workers VALUES (pg_backend_pid())" + (" RETURNING pid" if CONTROL else ""))
        worker.must(";")  # answered once the backend is free again
        for other in others:
            other.send(Query(SLOW))
        if not until(lambda: server.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "8"):
            raise RuntimeError("the inserts did not all start")
        hit = server.value("SELECT count(pg_cancel_backend(pid)) FROM workers JOIN pg_stat_activity USING (pid) WHERE wait_event = 'PgSleep'")
        server.sql("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
        for other in others:
            other.read()
        return hit

    same(bystanders(server), bystanders(site.proxy(server)), "other clients' inserts that the watchdog cancelled")


main(case)
