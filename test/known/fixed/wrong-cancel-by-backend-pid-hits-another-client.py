"""A client reads `pg_backend_pid()` once, and its watchdog later gives that number to `pg_cancel_backend`. Through a node another client's insert gets 57014.

Control: the watchdog uses the process ID from the client's login.
"""

from rig import CONTROL, Query, main, same, until

SLOW = "INSERT INTO t SELECT 1 FROM pg_sleep(2)"


def case(site):
    server = site.postgres()
    server.sql("CREATE TABLE t (v int)")

    def bystanders(endpoint):
        watched, others, watchdog = endpoint.wire(), [endpoint.wire() for _ in range(4)], endpoint.wire()
        pid = int.from_bytes(watched.key[:4], "big") if CONTROL else watched.must("SELECT pg_backend_pid()")[0][0]
        for other in others:
            other.send(Query(SLOW))
        if not until(lambda: server.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "4"):
            raise RuntimeError("the inserts did not all start")
        watchdog.must(f"SELECT pg_cancel_backend({pid})")
        return sorted(other.read().code or "stored" for other in others)

    same(bystanders(server), bystanders(site.proxy(server)), "the other clients' inserts")


main(case)
