"""A client has asked for pg_backend_pid(), and a PAUSE has followed. After an UPGRADE, a new client's
pg_terminate_backend or pg_cancel_backend of that ID gives false and does nothing. The login's ID still works.

Control: RELOAD in place of UPGRADE.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--max-backends", 24)

    def play(endpoint):
        target = endpoint.wire()
        pid = target.must("SELECT pg_backend_pid()")[0][0]
        if endpoint is node:
            node.console("PAUSE")
            node.console("RESUME")
            node.console("RELOAD" if CONTROL else "UPGRADE")
        return endpoint.wire().query(f"SELECT pg_terminate_backend({pid})").gist, target.query("SELECT pg_sleep(0.2)").ok

    same(play(server), play(node), "the call's answer, and whether its target lives")


main(case)
