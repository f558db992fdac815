"""A custom setting that a client has only set locally follows a reload of the configuration, also in its merged rows."""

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
