"""A leaked password is changed and the role's backends are terminated; one login with the new password lets the intruder work again.

Control: nobody logs in with the new password.
"""

import time

import psycopg

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    node = site.proxy(server)
    server.sql("CREATE TABLE card AS SELECT '4111' AS number", "GRANT SELECT ON card TO PUBLIC")

    def play(endpoint, name):
        server.sql(f"CREATE ROLE {name} LOGIN PASSWORD 'leaked'")
        intruder = psycopg.connect(endpoint.url(name, password="leaked"), autocommit=True)
        intruder.execute("SELECT number FROM card")
        server.sql(f"ALTER ROLE {name} PASSWORD 'fresh'", f"SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = '{name}'")
        time.sleep(6)  # past login-cache
        if not CONTROL:
            with psycopg.connect(endpoint.url(name, password="fresh")) as owner:
                owner.execute("SELECT number FROM card")
        try:
            return intruder.execute("SELECT number FROM card").fetchall()
        except psycopg.Error:
            return "thrown out"

    if (direct := play(server, "alice")) != "thrown out":
        raise RuntimeError("the direct intruder was not terminated")
    same(direct, play(node, "bob"), "the intruder's SELECT")


main(case)
