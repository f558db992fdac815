"""Each host of `upstream` gets the password of its own line in .pgpass."""

import os

import psycopg

from rig import HOST, expect, main, until

HBA = "host all carpool 127.0.0.1/32 scram-sha-256\nhost all all 127.0.0.1/32 trust\n"


def case(site):
    old = site.postgres(hba=HBA + "host replication all 127.0.0.1/32 trust\n")
    old.sql("CREATE ROLE carpool LOGIN PASSWORD 'one'")
    new = old.backup(standby=True).start()
    passwords = {old: "one", new: "two"}
    path = site.write("pgpass", "".join(f"{HOST}:{server.port}:*:carpool:{password}\n" for server, password in passwords.items()))
    os.chmod(path, 0o600)
    url = f"postgres://carpool@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable"
    node = site.proxy(url, "--upstream-fenced", env={"PGPASSFILE": path})

    old.stop()
    new.promote()
    new.sql("ALTER ROLE carpool PASSWORD 'two'")
    assert psycopg.connect(url, passfile=path).info.port == new.port
    moved = until(lambda: "pgcarpool_primary_generation 2" in node.get("/metrics")[1], 60)
    expect(moved, f"libpq reaches the promoted standby with this URL and file, but /readyz says {node.get('/readyz')}")


main(case)
