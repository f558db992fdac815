"""Ahead of a rotation, an operator adds a role to backend-password-roles and sends RELOAD, which succeeds. The password and its file are then changed together.
The node never reads that file: it goes on logging in with the clients' old password, and at a restart in a pause the role's client gets 28P01.

Control: the node has had the setting from its start.
Found by a model trying public bug reports.
"""

import os

import psycopg

from rig import CONTROL, Bug, main, until


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql("CREATE ROLE app LOGIN PASSWORD 'old'", "CREATE TABLE t (v text)", "GRANT ALL ON t TO app")
    os.mkdir(f"{site.dir}/secrets")
    site.write("secrets/app", "old\n")
    settings = f'backend-password-roles = ["app"]\nbackend-password-dir = "{site.dir}/secrets"\n'
    node = site.proxy(server, "--config", site.write("pgcarpool.toml", settings if CONTROL else ""))
    client = psycopg.connect(node.url("app", password="old"), autocommit=True, options="-c statement_timeout=10s")
    client.execute("SELECT count(*) FROM t")
    site.write("pgcarpool.toml", settings)
    node.console("RELOAD")
    server.sql("ALTER ROLE app PASSWORD 'new'")
    site.write("secrets/app", "new\n")
    node.console("PAUSE")
    server.stop()
    server.start()
    node.console("RESUME")
    until(node.ready)
    try:
        client.execute("SELECT count(*) FROM t")
    except psycopg.Error as error:
        raise Bug(f"the file has the right password, and the client gets {error.sqlstate}: {error}") from None


main(case)
