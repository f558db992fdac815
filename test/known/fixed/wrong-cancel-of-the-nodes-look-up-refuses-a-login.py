"""An operator's watchdog cancels the server's active statements with pg_cancel_backend. Directly that fails no login. When it meets the node's look-up of a role,
a valid login is refused with 57P03, "the proxy could not look up the role".

Who meets it: an ordinary operation, by chance. The case cancels every few milliseconds to meet it soon.
Control: the watchdog spares the node's own role.
"""

import threading

from rig import CONTROL, Refused, main, same

CANCEL = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE backend_type = 'client backend' AND state = 'active' AND pid <> pg_backend_pid()"


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE app LOGIN")
    node, watchdog, done = site.proxy(server), server.wire(), threading.Event()
    site.defer(done.set)

    def watch():
        while not done.wait(0.002):
            watchdog.query(CANCEL + (" AND usename <> 'postgres'" if CONTROL else ""))

    def refusal(endpoint):
        for _ in range(2000):
            try:
                endpoint.wire(user="app").close()
            except Refused as refused:
                return str(refused)
        return None

    threading.Thread(target=watch, daemon=True).start()
    same(refusal(server), refusal(node), "the first refusal in 2,000 logins")


main(case)
