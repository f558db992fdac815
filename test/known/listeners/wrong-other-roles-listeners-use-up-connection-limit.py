"""A role with CONNECTION LIMIT 1 listens and leaves; it cannot log in again for as long as any other role listens.

Control: the other role listens first.
"""

import time

from rig import CONTROL, Refused, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    server.sql("CREATE ROLE worker LOGIN")

    def play(endpoint, name):
        server.sql(f"CREATE ROLE {name} LOGIN CONNECTION LIMIT 1")
        report, worker = endpoint.wire(user=name), endpoint.wire(user="worker")
        for client in (worker, report) if CONTROL else (report, worker):
            client.must("LISTEN jobs")
        report.close()
        time.sleep(8)  # past login-cache, and the time for which a role without clients keeps backends
        try:
            return endpoint.sql("SELECT 2 + 2", user=name)
        except Refused as refusal:
            return repr(refusal.args[0])
        finally:
            worker.close()

    same(play(server, "alice"), play(node, "bob"), "the second login")


main(case)
