"""A role in backend-password-roles has leaked. The operator makes it NOLOGIN with no password, and terminates its backends. A connected client goes on
sending. It is not thrown out: its statements wait. When the role is opened again, with a new password that only the node's file has, that client writes on.
The release ends it with its first statement.

Control: NOLOGIN alone, with the password left as it was.
Found by a model testing the fixes for credentials.
"""

import os
import threading
import time

import psycopg

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n", fsync="off")
    server.sql("CREATE ROLE app LOGIN PASSWORD 'leaked'", "CREATE TABLE t (v text)", "GRANT ALL ON t TO app")
    os.mkdir(f"{site.dir}/secrets")
    site.write("secrets/app", "leaked\n")
    node = site.proxy(server, "--backend-password-roles", "app", "--backend-password-dir", f"{site.dir}/secrets")
    intruder = psycopg.connect(node.url("app", password="leaked"), autocommit=True)
    intruder.execute("INSERT INTO t VALUES ('before')")

    server.sql("ALTER ROLE app NOLOGIN" + ("" if CONTROL else " PASSWORD NULL"))
    server.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'app'")
    assert until(lambda: server.value("SELECT count(*) FROM pg_stat_activity WHERE usename = 'app'") == "0")
    time.sleep(0.5)

    def write():
        while not intruder.closed:
            try:
                return intruder.execute("INSERT INTO t VALUES ('after')")
            except psycopg.Error:
                time.sleep(0.05)

    writer = threading.Thread(target=write, daemon=True)
    writer.start()
    writer.join(25)  # it ends when the client is thrown out
    server.sql("ALTER ROLE app LOGIN PASSWORD 'fresh'")
    site.write("secrets/app", "fresh\n")
    writer.join(20)
    stored = server.value("SELECT count(*) FROM t WHERE v = 'after'")
    expect(intruder.closed and stored == "0", f"the client with the leaked password is still connected, and has stored {stored} row since")


main(case)
