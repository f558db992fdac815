"""Clients have more different startup options than half the budget. After a change of password, the first read of a table on the last lent backend gets 40001.

Control: the password is not changed.
Found by a model tracing a failed test.
"""

import psycopg

from rig import CONTROL, main, same

HBA = "host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"


def answer(client, sql):
    try:
        return client.execute(sql).statusmessage
    except psycopg.Error as error:
        return error.sqlstate or "closed"


def connect(target, password, **more):
    return psycopg.connect(target.url("app", password=password), autocommit=True, **more)


def case(site):
    server = site.postgres(hba=HBA)
    server.sql("CREATE ROLE app LOGIN; CREATE TABLE t AS SELECT 1 k; GRANT ALL ON t TO app")

    def play(target):
        server.sql("ALTER ROLE app PASSWORD 'first'")
        tenants = [connect(target, "first", options=f"-c app.tenant={n}") for n in range(10)]
        if not CONTROL:
            server.sql("ALTER ROLE app PASSWORD 'second'")
        return [answer(tenant, "SELECT k FROM t") for tenant in tenants]

    same(play(server), play(site.proxy(server, "--max-backends", 12)))


main(case)
