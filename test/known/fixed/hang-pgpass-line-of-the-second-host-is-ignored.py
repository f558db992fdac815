"""Each host of `upstream` gets the password of its own line in .pgpass."""

import os

import psycopg

from rig import CONTROL, HOST, expect, main, until

HBA = "host all carpool 127.0.0.1/32 scram-sha-256\nhost all all 127.0.0.1/32 trust\n"


def case(site):
    old, new = site.postgres(hba=HBA), site.postgres(hba=HBA)
    passwords = {old: "one", new: "one" if CONTROL else "two"}
    for server, password in passwords.items():
        server.sql(f"CREATE ROLE carpool LOGIN PASSWORD '{password}'")
    new.stop()
    path = site.write("pgpass", "".join(f"{HOST}:{server.port}:*:carpool:{password}\n" for server, password in passwords.items()))
    os.chmod(path, 0o600)
    url = f"postgres://carpool@{HOST}:{old.port},{HOST}:{new.port}/postgres?sslmode=disable"
    node = site.proxy(url, env={"PGPASSFILE": path})

    old.stop()
    new.start()
    assert psycopg.connect(url, passfile=path).info.port == new.port
    moved = until(lambda: "pgcarpool_primary_generation 2" in node.get("/metrics")[1], 10)
    expect(moved, f"libpq reaches the new cluster with this URL and file, but after 10 s /readyz says {node.get('/readyz')}")


main(case)
