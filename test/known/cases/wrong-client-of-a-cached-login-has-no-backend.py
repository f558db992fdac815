"""A role's last client leaves, and a few seconds later a pool connects by the cached login. The node opens no backend for it, so a later change of password ends its clients with 28P01.

Control: the pool connects one second after the last client left.
"""

import time

import psycopg

from rig import CONTROL, main, same

HBA = "host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"


def answer(client, sql):
    try:
        return client.execute(sql).statusmessage
    except psycopg.Error as error:
        return error.sqlstate or "closed"


def case(site):
    server = site.postgres(hba=HBA)
    server.sql("CREATE ROLE app LOGIN PASSWORD 'first'; CREATE TABLE t (n int); GRANT ALL ON t TO app")
    node = site.proxy(server, "--login-cache", "30s")
    psycopg.connect(node.url("app", password="first")).close()
    time.sleep(1 if CONTROL else 4)
    clients = [psycopg.connect(target.url("app", password="first"), autocommit=True) for target in (server, node)]
    for client in clients:
        client.execute("SELECT 1")
    time.sleep(5)
    server.sql("ALTER ROLE app PASSWORD 'second'")
    same(*[answer(client, "INSERT INTO t VALUES (1)") for client in clients])


main(case)
