"""Other roles have taken all of a role's backends; a login with a newer password or token then ends its idle clients, although nobody terminated anything.

Control: the role keeps its backend.
"""

import time

import psycopg

from rig import CONTROL, Query, main, same, until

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
    server.sql("CREATE ROLE app LOGIN PASSWORD 'first'", "CREATE TABLE history (n int)", "GRANT ALL ON history TO app")
    node = site.proxy(server, "--max-backends", 4, "--login-cache", "200ms")

    def crowd_out():
        """Another role's transactions take all the backends."""
        others = [node.wire().send(Query("BEGIN; SELECT pg_sleep(2); COMMIT")) for _ in range(4)]
        if not until(lambda: not server.sql("SELECT FROM pg_stat_activity WHERE usename = 'app'")):
            raise RuntimeError("the role has kept a backend")
        for other in others:
            other.read()

    old = connect(node, "first")
    if not CONTROL:
        crowd_out()
    server.sql("ALTER ROLE app PASSWORD 'second'")
    time.sleep(0.5)
    connect(node, "second")
    same("SELECT 1", answer(old, "SELECT 2"), "the earlier client")


main(case)
