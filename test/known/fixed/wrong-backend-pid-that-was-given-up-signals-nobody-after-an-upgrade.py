"""A client has asked for pg_backend_pid(), and has lost that backend to a busy moment or a PAUSE. After an UPGRADE, a new client's
pg_terminate_backend or pg_cancel_backend of that ID gives false and does nothing. The login's ID still works.

Promise: P140, P152, and sessions.md: such an ID then works as the login's does.
Cause: session/shown.go, shownTo searches only its own process's sessions. clientOf (signal.go) also asks Manager.Kin.
Control: RELOAD in place of UPGRADE.
"""

from rig import CONTROL, main, same, until


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--max-backends", 24)

    def play(endpoint):
        target = endpoint.wire()
        pid = target.must("SELECT pg_backend_pid()")[0][0]
        if endpoint is node:
            node.console("PAUSE")
            until(lambda: not server.sql(f"SELECT FROM pg_stat_activity WHERE pid = {pid}"))
            node.console("RESUME")
            node.console("RELOAD" if CONTROL else "UPGRADE")
        return endpoint.wire().query(f"SELECT pg_terminate_backend({pid})").gist, target.query("SELECT pg_sleep(0.2)").ok

    same(play(server), play(node), "the call's answer, and whether its target lives")


main(case)
