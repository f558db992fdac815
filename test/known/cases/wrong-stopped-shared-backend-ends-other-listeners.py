"""The server process that listens for one client is stopped. Another listener of the role then gets no answer to a query, in spite of its statement_timeout.

Who meets it: a fault of one server process.
Control: no process is stopped.
"""

import os
import signal

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()

    def play(target, role):
        server.sql(f"CREATE ROLE {role} LOGIN")
        first, second = target.wire(role, application_name="listen"), target.wire(role)
        first.must("LISTEN one"), second.must("LISTEN two"), second.must("SET statement_timeout = '2s'")
        pid = int(
            server.value(f"SELECT pid FROM pg_stat_activity WHERE usename = '{role}' AND application_name LIKE '%listen%' ORDER BY application_name DESC")
        )
        if not CONTROL:
            os.kill(pid, signal.SIGSTOP)
        try:
            return second.query("SELECT count(*) > 0 FROM pg_class", timeout=8).gist
        finally:
            os.kill(pid, signal.SIGCONT)

    same(play(server, "alice"), play(site.proxy(server), "bob"))


main(case)
