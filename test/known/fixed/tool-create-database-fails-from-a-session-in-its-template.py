"""psql template1 -c 'CREATE DATABASE x' fails through a node after 5 s, with 55006, "source database is being accessed by other users".

Directly it works, since the server does not count the session that asks. So does `createdb --maintenance-db=template1`, and createdb
wherever the database postgres is absent, as in `dropdb postgres; createdb postgres`. Through a node they fail if the role has a password.
Without one, it fails once the session has done an insert. The same holds for CREATE DATABASE copy TEMPLATE app, from the only session in app.

Control: the session is in the database postgres.
"""

import subprocess

from rig import CONTROL, HOST, PGBIN, main, same


def case(site):
    server = site.postgres(hba=f"host all postgres {HOST}/32 trust\nhost all all {HOST}/32 scram-sha-256\n")
    server.sql("CREATE ROLE app LOGIN CREATEDB PASSWORD 'secret'")
    node = site.proxy(server)

    def create(endpoint, name):
        at = ["-h", HOST, "-p", str(endpoint.port), "-U", "app", "--maintenance-db", "postgres" if CONTROL else "template1"]
        done = subprocess.run([f"{PGBIN}/createdb", *at, name], env={"PGPASSWORD": "secret"}, capture_output=True, text=True, check=False)
        return done.returncode, done.stderr

    same(create(server, "one"), create(node, "two"), "createdb")


main(case)
