"""pg_roles is revoked from PUBLIC. A role cancels its own other client by the ID from pg_backend_pid(), and gets 42501
"permission denied for view pg_roles". The statement runs on. pg_terminate_backend fails alike.

Promise: P140, P170 (security.md lists no such effect), and sessions.md: "the backend's ID, which works anywhere".
Cause: session/shown.go, shownTo turns the real ID of a kept backend into the login's, so permitSQL (signal.go) runs in place of the
call, and reads pg_roles as the caller. The server could have taken the call as it was.
Control: pg_roles is not revoked.
"""

from rig import CONTROL, Query, main, same, until


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN")
    if not CONTROL:
        server.sql("REVOKE SELECT ON pg_roles FROM PUBLIC")

    def play(endpoint):
        worker, watchdog = endpoint.wire("app"), endpoint.wire("app")
        worker.must("BEGIN")
        pid = worker.must("SELECT pg_backend_pid()")[0][0]
        worker.must("COMMIT")
        worker.send(Query("SELECT pg_sleep(20)"))
        until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
        return watchdog.query(f"SELECT pg_cancel_backend({pid})").code, worker.read().code

    same(play(server), play(site.proxy(server, "--max-backends", 24)), "errors of the call and of its target")


main(case)
