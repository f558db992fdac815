"""A RELOAD changes backend-password-dir from a folder that works to one that does not exist. It succeeds, and pgcarpool_last_reload_ok stays 1. The node has
thrown the working password away, so connected clients fail as soon as they need a new backend, and new ones are refused.

Control: the new folder exists, and has the password.
Found by a model trying suspected losses.
"""

import os

import psycopg

from rig import CONTROL, HOST, expect, main


def case(site):
    server = site.postgres(hba="host all app all scram-sha-256\nhost all all all trust\n", fsync="off")
    server.sql("CREATE ROLE app LOGIN PASSWORD 'secret'")
    for folder in ["old", "new"] if CONTROL else ["old"]:
        os.mkdir(f"{site.dir}/{folder}")
        site.write(f"{folder}/app", "secret")

    def configure(folder):
        return site.write("node.toml", f'backend-password-roles = ["app"]\nbackend-password-dir = "{site.dir}/{folder}"\n')

    def connect():
        return psycopg.connect(host=HOST, port=node.port, user="app", password="secret", dbname="postgres", connect_timeout=20)

    def failure(action):
        try:
            action()
        except psycopg.Error as error:
            return f"{error.sqlstate} {str(error)[:160]}"

    node = site.proxy(server, "--config", configure("old"))
    clients = [connect() for _ in range(4)]
    configure("new")
    reply = node.wire(database="pgcarpool").query("RELOAD")
    for client in clients:  # each keeps its backend, so one soon needs a new one
        error = failure(lambda client=client: client.execute("SELECT now()"))
        expect(not error, f"RELOAD gave {reply}; then a connected client got {error}, and a new one {error and failure(connect)}")


main(case)
