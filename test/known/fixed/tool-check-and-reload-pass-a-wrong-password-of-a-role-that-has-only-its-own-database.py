"""pg_hba.conf lets the role app into its own database only, as is usual. Its file in backend-password-dir has a wrong password. `pgcarpool check` says
"the database refuses none", a RELOAD that adds the role succeeds, and then every new client of the role is refused with 58000.

Control: pg_hba.conf lets app into the URL's database too.
Found by a model testing the fixes for credentials.
"""

import os
import subprocess

import psycopg

from rig import CONTROL, PGCARPOOL, expect, main


def case(site):
    server = site.postgres(hba=f"host all postgres all trust\nhost {'all' if CONTROL else 'shop'} app all scram-sha-256\n", fsync="off")
    server.sql("CREATE ROLE app LOGIN PASSWORD 'right'", "CREATE DATABASE shop")
    os.mkdir(f"{site.dir}/secrets")
    site.write("secrets/app", "wrong")
    config = site.write("config.toml", "")
    node = site.proxy(server, "--config", config)

    def works():
        try:
            with psycopg.connect(node.url("app", "shop", "right"), connect_timeout=20) as client:
                return client.execute("SELECT count(*) FROM pg_class") and "works"
        except psycopg.Error as error:
            return str(error)

    assert works() == "works"
    site.write("config.toml", f'backend-password-roles = ["app"]\nbackend-password-dir = "{site.dir}/secrets"\n')
    printed = subprocess.run(
        [PGCARPOOL, "check", "--config", config, "--upstream", server.url()], capture_output=True, text=True, timeout=60, check=False
    ).stdout
    passed = [line for line in printed.splitlines() if line.startswith("ok") and "roles' passwords" in line]
    reloaded = node.wire(database="pgcarpool").query("RELOAD")
    server.sql("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'app'")
    after = works()
    expect(not passed and after == "works", f"check says {passed}, RELOAD gives {reloaded}, and a new client: {after}")


main(case)
