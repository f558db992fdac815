"""backend-password-dir names a folder that does not exist. check says nothing of it and exits with 0. The node then is ready, and refuses every client of that role.

Control: the folder exists.
Found by a model trying public bug reports.
"""

import os
import subprocess

import psycopg

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql("CREATE ROLE app LOGIN PASSWORD 'secret'")
    os.mkdir(f"{site.dir}/secrets")
    site.write("secrets/app", "secret\n")
    config = site.write("pgcarpool.toml", f'backend-password-roles = ["app"]\nbackend-password-dir = "{site.dir}/{"secrets" if CONTROL else "secret"}"\n')
    node = site.proxy(server, "--config", config)
    check = subprocess.run([node.command[0], "check", *node.command[2:]], env=node.env, capture_output=True, text=True, check=False)
    try:
        psycopg.connect(node.url("app", password="secret"), connect_timeout=20).close()
    except psycopg.OperationalError as error:
        expect(check.returncode != 0 or "backend-password" in check.stdout, f"check exits with 0 and does not name the setting, but a login gets: {error}")


main(case)
