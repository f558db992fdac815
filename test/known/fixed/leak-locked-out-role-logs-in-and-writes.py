"""A role gets `NOLOGIN`. A second later a new connection still gets in through a node, and writes. Directly it is refused.

Control: the login comes 6 s after the change.
"""

import time

import psycopg2

from rig import CONTROL, HOST, main, same

HBA = "host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"


def case(site):
    server = site.postgres(hba=HBA)
    server.sql("CREATE TABLE t (v int)", "GRANT INSERT ON t TO PUBLIC")

    def writes(endpoint, role):
        try:
            link = psycopg2.connect(host=HOST, port=endpoint.port, user=role, password="secret", dbname="postgres")
            link.autocommit = True
            link.cursor().execute("INSERT INTO t VALUES (1)")
        except psycopg2.OperationalError:
            return False
        link.close()
        return True

    def gets_in(endpoint, role):
        server.sql(f"CREATE ROLE {role} LOGIN PASSWORD 'secret'")
        if not writes(endpoint, role):
            raise RuntimeError("the first login failed")
        server.sql(f"ALTER ROLE {role} NOLOGIN")
        time.sleep(6 if CONTROL else 1)
        return writes(endpoint, role)

    same(gets_in(server, "direct"), gets_in(site.proxy(server), "proxied"), "a new login wrote")


main(case)
