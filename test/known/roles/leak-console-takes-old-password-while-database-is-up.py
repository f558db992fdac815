"""The admin's password is changed and its sessions are terminated; the console still takes the old password, with the database up.

Control: the role's sessions are not terminated, so the node's own login goes on working.
"""

import time

import psycopg

from rig import CONTROL, expect, main


def enters(endpoint, database, password, command):
    try:
        with psycopg.connect(endpoint.url("admin", database, password), autocommit=True) as client:
            client.execute(command)
        return True
    except psycopg.OperationalError:
        return False


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql("CREATE ROLE admin LOGIN SUPERUSER PASSWORD 'leaked'")
    node = site.proxy(server.url("admin", password="leaked"))
    if not enters(node, "pgcarpool", "leaked", "SHOW VERSION"):
        raise RuntimeError("the admin cannot enter the console")
    server.sql("ALTER ROLE admin PASSWORD 'fresh'")
    if not CONTROL:
        server.sql("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'admin'")
    time.sleep(10)  # twice login-cache
    if enters(server, "postgres", "leaked", "SELECT 1") or not enters(server, "postgres", "fresh", "SELECT 1"):
        raise RuntimeError("the database is down, or the password has not changed")
    expect(not enters(node, "pgcarpool", "leaked", "PAUSE"), "10 s after the change, the old password entered the console and paused the node")


main(case)
