"""The database closes pg_auth_members, and leaves pg_roles open. With `role-map`, a lease's client is mapped all the same. From then on
no statement of the common role gets a backend: the mapped client's get 57P03, and so do those of clients that have logged in as `app`
itself and were working. Their merged inserts hang for 30 s, and get 53000. That lasts while one mapped client is connected.

Control: the catalog stays open.
Found by a model testing rights and shared backends.
"""

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql(
        "CREATE ROLE pgcarpool LOGIN; CREATE ROLE app LOGIN; CREATE ROLE lease_1 LOGIN IN ROLE app",
        "CREATE TABLE t (v int); GRANT ALL ON t TO app",
        "SELECT" if CONTROL else "REVOKE SELECT ON pg_auth_members FROM PUBLIC",
    )
    node = site.proxy(server.url("pgcarpool"), "--role-map", "lease_*=app")
    app = node.wire(user="app")
    app.must("INSERT INTO t VALUES (1)")
    lease = node.wire(user="lease_1")
    read, write = lease.query("SELECT count(*) FROM t"), app.query("INSERT INTO t VALUES (2)", timeout=10)
    expect(read.ok and write.ok, f"the lease's read: {read}; an insert of app itself, after 10 s: {write}")


main(case)
