"""A role whose CONNECT right came from a group still logs in through a node after it has been taken out of that group, and reads the database.

This is the usual way to grant CONNECT, and to take it away. Directly the next login gets 42501. Through a node new logins succeed for up to login-cache,
and each such client then stays for as long as it likes. A REVOKE CONNECT on the database itself works at once.

Who meets it: an ordinary operation, if the role has logged in during the last seconds, as a busy application has.
Control: the right is revoked on the database, not the membership.
"""

import psycopg

from rig import CONTROL, main, same


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql(
        "CREATE ROLE staff",
        "CREATE ROLE leaver LOGIN PASSWORD 'secret' IN ROLE staff",
        "CREATE DATABASE shop",
        "REVOKE CONNECT ON DATABASE shop FROM PUBLIC",
        "GRANT CONNECT ON DATABASE shop TO staff",
    )
    server.sql("CREATE TABLE prices AS SELECT 42 AS n", "GRANT SELECT ON prices TO PUBLIC", database="shop")
    node = site.proxy(server)

    def read(endpoint):
        try:
            with psycopg.connect(endpoint.url("leaver", "shop", "secret"), autocommit=True) as client:
                return client.execute("SELECT n FROM prices").fetchall()
        except psycopg.OperationalError:
            return "refused"

    operator = server.wire()
    if read(node) != [(42,)]:
        raise RuntimeError("the role cannot log in to begin with")
    operator.must("REVOKE CONNECT ON DATABASE shop FROM staff" if CONTROL else "REVOKE staff FROM leaver")
    proxied = read(node)
    same(read(server), proxied, "a new login's read")


main(case)
