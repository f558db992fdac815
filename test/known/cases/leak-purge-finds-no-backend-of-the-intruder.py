"""A password is changed and used, and other roles take all of that role's backends; terminating its backends then finds none, and a client with the old password writes on. The console's KILL ends it.

Control: the role keeps its backend.
"""

import time

import psycopg

from rig import CONTROL, Query, expect, main, until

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
    server.sql("ALTER ROLE app PASSWORD 'second'")
    time.sleep(0.5)
    owner = connect(node, "second")
    if not CONTROL:
        crowd_out()
    server.sql("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'app'")
    owner.execute("SELECT 2")
    expect(answer(old, "INSERT INTO history VALUES (1)") != "INSERT 0 1", "the old password's client stored a row after the purge")


main(case)
