"""The server's sessions work, but new logins hang, since its postmaster is stopped. A connected client with a password runs
SELECT pg_backend_pid(). The answer is held for connect-timeout.

Control: the client selects 2.
"""

import os
import pathlib
import signal

import psycopg

from rig import CONTROL, main, same, until


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql("CREATE ROLE app LOGIN PASSWORD 'secret'")
    postmaster = int(pathlib.Path(f"{server.data}/postmaster.pid").read_text().split()[0])

    def answers(endpoint):
        client = psycopg.connect(endpoint.url("app", password="secret"), autocommit=True, prepare_threshold=None)
        client.execute("BEGIN")
        client.execute("SELECT 2")
        os.kill(postmaster, signal.SIGSTOP)
        try:
            client.pgconn.send_query(b"SELECT 2; COMMIT" if CONTROL else b"SELECT pg_backend_pid(); COMMIT")
            return bool(until(lambda: has_ended(client.pgconn), seconds=40))
        finally:
            os.kill(postmaster, signal.SIGCONT)

    same(answers(server), answers(site.proxy(server, "--max-backends", 24, "--connect-timeout", "60s")), "an answer before the logins go on")


def has_ended(conn):
    conn.consume_input()
    while not conn.is_busy():
        if conn.get_result() is None:
            return True
    return False


main(case)
