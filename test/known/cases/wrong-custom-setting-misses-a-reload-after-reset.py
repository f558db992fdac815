"""A custom setting has its value from the server's configuration; a client that has once given it a `SET` and a `RESET` keeps the old value after a reload, and its rows store that.

So it is after RESET ALL, DISCARD ALL or a SET that is rolled back. Control: the client has never set it.
"""

import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(**{"app.release": "old"})
    server.sql("CREATE TABLE history (n int, release text DEFAULT current_setting('app.release'))")
    clients = [target.wire() for target in (server, site.proxy(server))]
    for client in clients:
        for query in ("SELECT 2",) if CONTROL else ("SET app.release = 'trial'", "RESET app.release"):
            client.must(query)
    server.configure(**{"app.release": "new"})
    server.sql("SELECT pg_reload_conf()")
    time.sleep(7)
    same(*(client.must("INSERT INTO history (n) VALUES (1) RETURNING release") for client in clients))


main(case)
