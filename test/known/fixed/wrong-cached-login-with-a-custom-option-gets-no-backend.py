"""A client with a custom setting in its options, whose login is cached but has no backend left, outlasts a change of password.

Control: it logs in after 6 s, when the earlier login is no longer cached.
"""

import time

import psycopg

from rig import CONTROL, main, same

HBA = "host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"


def case(site):
    server = site.postgres(hba=HBA)
    server.sql("CREATE ROLE app LOGIN; CREATE TABLE t (n int); GRANT ALL ON t TO app")

    def play(target):
        server.sql("ALTER ROLE app PASSWORD 'first'")
        connect = lambda: psycopg.connect(target.url("app", password="first"), autocommit=True, options="-c app.tenant=1")
        connect().close()
        time.sleep(6 if CONTROL else 3.6)
        with connect() as client:
            time.sleep(0.5)
            server.sql("ALTER ROLE app PASSWORD 'second'")
            try:
                return client.execute("SELECT count(*) FROM t").statusmessage
            except psycopg.Error as error:
                return error.sqlstate

    direct = play(server)
    for _ in range(10):  # it is a race
        same(direct, play(site.proxy(server)))


main(case)
