"""On a node that another role fills, the first login with a quiet role's new password ends none of that role's older clients.

Control: the node is not full. TRUST=1: the database trusts the node.
"""

import os
import time

import psycopg

from rig import CONTROL, Query, main, same

HBA = "host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"


def answer(client, sql):
    try:
        return client.execute(sql).statusmessage
    except psycopg.Error as error:
        return error.sqlstate or "closed"


def case(site):
    server = site.postgres(hba=None if os.environ.get("TRUST") else HBA)
    server.sql("CREATE ROLE app LOGIN; CREATE TABLE t (n int); GRANT ALL ON t TO app")

    def play(target):
        server.sql("ALTER ROLE app PASSWORD 'first'")
        busy = [target.wire() for _ in range(2 if CONTROL else 30)]
        older = [psycopg.connect(target.url("app", password="first"), autocommit=True) for _ in range(3)]
        older[0].execute("SELECT count(*) FROM t")
        for client in busy:
            client.send(Query("SELECT pg_sleep(5)"))
        time.sleep(3.5)
        server.sql("ALTER ROLE app PASSWORD 'second'")
        with psycopg.connect(target.url("app", password="second")):
            time.sleep(0.5)
            return [answer(client, "SELECT count(*) FROM t") for client in older]

    same(play(server), play(site.proxy(server, "--max-backends", os.environ.get("N", "12"))))


main(case)
