"""A client learns its backend's process ID inside an expression, and its watchdog later gives that to `pg_cancel_backend`. Another client's insert gets 57014.

Who meets it: contrived. It takes a call in brackets, a function or RETURNING, or a read of pg_stat_activity.
Control: the call is a plain item of the select list.
"""

from rig import CONTROL, Query, main, same, until

SLOW = "INSERT INTO t SELECT 1 FROM pg_sleep(8)"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v int)")

    def bystanders(endpoint):
        watched, others, watchdog = endpoint.wire(), [endpoint.wire() for _ in range(4)], endpoint.wire()
        pid = watched.must("SELECT pg_backend_pid(), now()" if CONTROL else "SELECT CAST(pg_backend_pid() AS text), now()")[0][0]
        for other in others:
            other.send(Query(SLOW))
        if not until(lambda: server.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "4"):
            raise RuntimeError("the inserts did not all start")
        watchdog.must(f"SELECT pg_cancel_backend({pid})")
        return sorted(other.read().code or "stored" for other in others)

    same(bystanders(server), bystanders(site.proxy(server)), "the other clients' inserts")


main(case)
