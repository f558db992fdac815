"""The user in `upstream` is also in `backend-password-roles`, so the node takes its own password from that folder. The password is rotated there.
The database refuses the old one, to the node and at the console, and the node goes on with the new one. Later the database is down.
Now the console refuses the current password, and takes the old one from the URL, with no limit in time. Its holder sends PAUSE,
which holds every client once the database is back.

Control: the same file is named as `upstream-password-file`, and the role is not in `backend-password-roles`.
Found by a model testing rights and shared backends.
"""

import os

import psycopg

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql("CREATE ROLE app LOGIN PASSWORD 'old'")
    os.mkdir(f"{site.dir}/secrets")
    file = site.write("secrets/app", "old")
    flags = ["--upstream-password-file", file] if CONTROL else ["--backend-password-roles", "app", "--backend-password-dir", f"{site.dir}/secrets"]
    node = site.proxy(server.url("app", password="old"), *flags, wait=False)
    assert until(lambda: node.ready() or not node.alive(), 30), node.log()[-500:]
    if not node.alive() and "backend-password-roles" in node.log():
        return "the node refuses two passwords for its own role"

    def console(password):
        try:
            with psycopg.connect(node.url("app", "pgcarpool", password), connect_timeout=20, autocommit=True) as link:
                link.pgconn.exec_(b"SHOW VERSION")
            return "admitted"
        except psycopg.OperationalError:
            return "refused"

    server.sql("ALTER ROLE app PASSWORD 'new'")
    site.write("secrets/app", "new")
    server.sql("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'app'")
    back = lambda: server.value("SELECT count(*) FROM pg_stat_activity WHERE usename = 'app'") != "0" and node.ready()
    if not until(lambda: 'password authentication failed for user "app"' in server.log()) or not until(back):
        raise RuntimeError("the node has not changed to the new password")
    assert console("old") == "refused"

    server.stop()
    if not until(lambda: not node.ready()):
        raise RuntimeError("the node stays ready")
    new, old = console("new"), console("old")
    if old == "admitted":
        with psycopg.connect(node.url("app", "pgcarpool", "old"), autocommit=True) as link:
            link.pgconn.exec_(b"PAUSE")
        server.start()
        until(lambda: "paused" in node.get("/readyz")[1], 5)
    expect(
        new == "admitted" and old == "refused",
        f"in the outage the current password is {new}, and the old one {old}; then /readyz says: {node.get('/readyz')[1]}",
    )


main(case)
