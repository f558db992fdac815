"""A client has asked for pg_backend_pid(), and a PAUSE has followed. psycopg 3's
`execute("SELECT pg_terminate_backend(%s)", [pid])` then gives false and does nothing, if the ID is below 32768, as is usual in containers.

Control: the parameter is sent as text (%t).
"""

import psycopg

from rig import CONTROL, Skip, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--max-backends", 24)

    def play(endpoint):
        target = endpoint.wire()
        pid = int(target.must("SELECT pg_backend_pid()")[0][0])
        if endpoint is server and pid > 32000:
            raise Skip("this machine's process IDs are too large at present")
        if endpoint is node:
            node.console("PAUSE")
            node.console("RESUME")
        admin = psycopg.connect(endpoint.url(), autocommit=True)
        answer = admin.execute(f"SELECT pg_terminate_backend({'%t' if CONTROL else '%s'})", [pid]).fetchone()
        return answer, target.query("SELECT pg_sleep(0.2)").ok

    same(play(server), play(node), "the call's answer, and whether its target lives")


main(case)
