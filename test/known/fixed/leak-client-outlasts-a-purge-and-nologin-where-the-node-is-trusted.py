"""The operator terminates a role's backends and then sets NOLOGIN, or revokes CONNECT. A client that sent one statement in between stays, and writes.
Where the server asks the node for the password, the same client is ended within a second or two.

Who meets it: an ordinary operation, where the server trusts the node and the node checks passwords.
Control: the server asks for SCRAM.
"""

import time

import psycopg

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(hba="host all app all scram-sha-256\nhost all all all trust\n" if CONTROL else None)
    server.sql("CREATE ROLE app LOGIN PASSWORD 'pw'", "CREATE TABLE t (n int)", "GRANT ALL ON t TO app")
    client = psycopg.connect(site.proxy(server).url("app", password="pw"), autocommit=True)
    write = lambda: client.execute("INSERT INTO t SELECT generate_series(1, 2)")
    write()
    server.sql("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'app'")
    write()
    server.sql("ALTER ROLE app NOLOGIN")
    try:
        for _ in range(75):  # past the minute of doubt, and the look that follows it
            time.sleep(1)
            write()
    except psycopg.Error:
        return
    expect(False, f"the client still writes after 75 s, though the server has refused the node {server.log().count('is not permitted to log in')} times")


main(case)
