"""A statement runs once its role's CONNECTION LIMIT has room again, though the client's login met that limit."""

import time

import psycopg

from rig import CONTROL, expect, main, until

HBA = "host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"


def case(site):
    server = site.postgres(hba=HBA)
    server.sql("CREATE ROLE app LOGIN PASSWORD 'pw' CONNECTION LIMIT 1")
    node = site.proxy(server, "--login-cache", "1m")
    connect = lambda target: psycopg.connect(target.url("app", password="pw"), autocommit=True)
    connect(node).close()
    time.sleep(4)
    assert until(lambda: not server.sql("SELECT FROM pg_stat_activity WHERE usename = 'app'"), 30)
    other = connect(server)
    pid = other.info.backend_pid
    if CONTROL:
        other.close()
        time.sleep(0.2)
    client = connect(node)
    other.close()
    time.sleep(0.2)
    assert until(lambda: int(server.value(f"SELECT count(*) FROM pg_stat_activity WHERE pid = {pid}")) == 0)
    used = server.value("SELECT count(*) FROM pg_stat_activity WHERE usename = 'app'")
    try:
        client.execute("SELECT now()")
    except psycopg.Error as error:
        expect(False, f"the role has {used} connections, and its statement got {error.sqlstate} {error}")


main(case)
