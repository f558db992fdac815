"""A custom setting that a client has set and reset follows a reload of the configuration, also in its merged rows."""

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
