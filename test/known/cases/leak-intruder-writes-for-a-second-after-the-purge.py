"""An operator changes a password and terminates all of the role's backends; while one of its clients is not reading a large reply, a client with the old password goes on writing for about a second.

Control: no client leaves a reply unread.
"""

import contextlib
import time

import psycopg

from rig import CONTROL, HOST, expect, main, until

HBA = "host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"


def case(site):
    server = site.postgres(hba=HBA)
    server.sql("CREATE ROLE app LOGIN PASSWORD 'stolen'; CREATE TABLE history (n int); GRANT ALL ON history TO app")
    node = site.proxy(server, "--login-cache", "500ms")

    def connect(password):
        return psycopg.connect(host=HOST, port=node.port, user="app", password=password, dbname="postgres", autocommit=True)

    intruder, reader = connect("stolen"), connect("stolen")
    if not CONTROL:
        reader.pgconn.send_query(b"SELECT repeat('x', 1000) FROM generate_series(1, 200000)")
        until(lambda: server.sql("SELECT FROM pg_stat_activity WHERE wait_event = 'ClientWrite'"))
        time.sleep(0.5)
    intruder.execute("INSERT INTO history VALUES (0)")
    server.sql("ALTER ROLE app PASSWORD 'new'")
    time.sleep(0.7)
    owner = connect("new")
    owner.execute("SELECT 2")
    server.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'app'")
    until(lambda: not server.sql("SELECT FROM pg_stat_activity WHERE usename = 'app'"), 2)
    began = time.monotonic()
    with contextlib.suppress(psycopg.Error):
        while time.monotonic() < began + 5:
            intruder.execute("INSERT INTO history VALUES (1)")
    took, stored = time.monotonic() - began, server.value("SELECT count(*) FROM history WHERE n = 1")
    expect(stored == "0", f"after the purge, the old password's client stored {stored} rows in {took:.1f} s")


main(case)
