"""After a role's password is set again, terminating one stuck query on the role's only backend also ends an idle client that had logged in earlier.

Control: the password is not set again.
"""

import contextlib
import threading

import psycopg2

from rig import CONTROL, main, same, until


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")

    def run(connection, sql):
        connection.autocommit = True
        with contextlib.suppress(psycopg2.Error), connection.cursor() as cursor:
            cursor.execute(sql)
            return cursor.fetchall()
        return "ended"

    def play(endpoint, name):
        server.sql(f"CREATE ROLE {name} LOGIN PASSWORD 'secret'")
        idle, stuck = (psycopg2.connect(endpoint.url(name, password="secret")) for _ in range(2))
        if not CONTROL:
            server.sql(f"ALTER ROLE {name} PASSWORD 'secret'")
        sleeper = threading.Thread(target=run, args=(stuck, "SELECT pg_sleep(200)"))
        sleeper.start()
        terminate = f"SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = '{name}' AND wait_event = 'PgSleep'"
        if not until(lambda: server.sql(terminate), 60):
            raise RuntimeError("the stuck query did not start")
        sleeper.join()
        return run(idle, "SELECT count(*) > 0 FROM pg_class")

    same(play(server, "alice"), play(site.proxy(server), "bob"), "the idle client's SELECT")


main(case)
