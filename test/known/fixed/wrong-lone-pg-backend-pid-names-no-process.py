"""What a lone SELECT pg_backend_pid() gives now names no process. A client does not find its own lock by it, and a watchdog cannot cancel by it.

The one client of a node asks for its ID, takes an advisory lock, and looks for that lock in pg_locks, as a leader's health check does: no row. Asked again,
pg_backend_pid() has changed. pg_cancel_backend of the ID gives false on a direct connection, and 0A000 through a second node; the statement runs on.

Who meets it: plain use in autocommit.
Control: the client asks after it has taken its lock.
"""

from rig import CONTROL, Query, main, same, until


def case(site):
    server = site.postgres()
    node, second = site.proxy(server), site.proxy(server)

    def play(endpoint, watchdog):
        client = endpoint.wire()
        client.must("SELECT pg_advisory_lock(1)" if CONTROL else "SELECT 2")
        pid = client.must("SELECT pg_backend_pid()")[0][0]
        client.must("SELECT pg_advisory_lock(1)")
        held = client.must(f"SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = {pid}")
        client.send(Query("SELECT pg_sleep(2)"))
        until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
        signal = watchdog.wire().query(f"SELECT pg_cancel_backend({pid})")
        seen = {"own locks": held, "the cancel": signal.code or signal.rows, "the statement": client.read().code}
        client.must("SELECT pg_advisory_unlock_all()")
        return seen

    same([play(server, server)] * 2, [play(node, server), play(node, second)])


main(case)
