"""A role is set to NOLOGIN and all its backends are terminated, yet its client goes on receiving notifications, on new channels too.

Control: the role that is locked out is the only one that listens.
"""

import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()
    node = site.proxy(server)
    server.sql("CREATE ROLE worker LOGIN")

    def play(endpoint, name):
        server.sql(f"CREATE ROLE {name} LOGIN")
        worker = endpoint.wire(user="worker")
        if not CONTROL:
            worker.must("LISTEN jobs")
        guest = endpoint.wire(user=name)
        guest.must("LISTEN orders")
        server.sql("NOTIFY orders, 'public'")
        if not guest.read(upto="A", timeout=5).notifications:
            raise RuntimeError("the client does not listen")
        server.sql(f"ALTER ROLE {name} NOLOGIN", f"SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = '{name}'")
        time.sleep(8)  # past login-cache
        guest.query("LISTEN payments")
        server.sql("NOTIFY orders, 'secret order'; NOTIFY payments, 'secret payment'")
        heard = guest.read(timeout=2).notifications
        worker.close()
        return heard

    same(play(server, "alice"), play(node, "bob"), "what the locked-out client hears")


main(case)
