"""After a password change, one client's SET app.tenant gets another client of the role thrown out, though their backend is still there.

Control: the first client sets work_mem.
"""

import time

import psycopg

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    node = site.proxy(server)

    def play(endpoint, name):
        server.sql(f"CREATE ROLE {name} LOGIN PASSWORD 'old'")
        first, second = (psycopg.connect(endpoint.url(name, password="old"), autocommit=True) for _ in range(2))
        second.execute("SELECT 2 + 2")
        server.sql(f"ALTER ROLE {name} PASSWORD 'new'")
        time.sleep(6)  # past login-cache
        second.execute("SELECT 2 + 2")
        first.execute("SET work_mem = '8MB'" if CONTROL else "SET app.tenant = 'acme'")
        first.execute("SELECT 2 + 2")
        try:
            return second.execute("SELECT 2 + 2").fetchone()
        except psycopg.Error as error:
            return str(error).splitlines()[0]

    same(play(server, "alice"), play(node, "bob"), "the second client's SELECT")


main(case)
