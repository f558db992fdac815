"""A custom setting that is set only locally, beside dynamic SQL or with `is_local` as a parameter, follows a reload."""

import time

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(**{"app.release": "old"})
    server.sql(
        "CREATE TABLE history (n int, release text DEFAULT current_setting('app.release'))",
        "CREATE FUNCTION dyn() RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE format('SELECT %s', 1); END$$",
    )
    clients = []
    for target in server, site.proxy(server):
        one, two = target.wire(), target.wire()
        for query in "BEGIN", "SELECT set_config('app.release', 'trial', true)", "SELECT 1" if CONTROL else "SELECT dyn()", "COMMIT":
            one.must(query)
        call = ("SELECT set_config($1, $2, true)", "app.release", "trial") if CONTROL else ("SELECT set_config($1, $2, $3)", "app.release", "trial", "true")
        assert two.execute(*call).ok
        clients.append((one, two))
    server.configure(**{"app.release": "new"})
    server.sql("SELECT pg_reload_conf()")
    time.sleep(7)
    same(*([client.must("INSERT INTO history (n) VALUES (1) RETURNING release") for client in pair] for pair in clients))


main(case)
