"""A custom setting is empty or absent in the server's configuration; a client that has once overridden it with `SET LOCAL` misses a value that a reload brings, and its rows store the empty one.

So it is for any configured value, if the transaction of the SET LOCAL runs code that cannot be read. Control: the client has never set it.
"""

import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(**{"app.release": ""})
    server.sql("CREATE TABLE history (n int, release text DEFAULT current_setting('app.release'))")
    clients = [target.wire() for target in (server, site.proxy(server))]
    for client in clients:
        for query in ("BEGIN", "SELECT 2" if CONTROL else "SET LOCAL app.release = 'trial'", "COMMIT"):
            client.must(query)
    server.configure(**{"app.release": "new"})
    server.sql("SELECT pg_reload_conf()")
    time.sleep(7)
    same(*(client.must("INSERT INTO history (n) VALUES (1) RETURNING release") for client in clients))


main(case)
