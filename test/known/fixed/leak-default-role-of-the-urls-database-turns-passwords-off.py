"""A default role on the URL's database takes the node's password look-up away, and a loopback client is then a superuser without a password.

The URL's user is a superuser, so the manual says that there is nothing to set up, and that a loopback client must prove its role's password although
the server trusts the node. The database's owner runs ALTER DATABASE .. SET role = owner, which needs no other right, and is a common way to have all
tables belong to one role. From the node's next start or new connection its own queries run as that role, which may not read pg_authid.
It then falls back by itself: where the server trusts it, to no password at all; where it does not, to passwords as text.

Who meets it: plain use, if the URL names an application's database.
Control: the database has no default role.
"""

import psycopg

from rig import CONTROL, expect, main


def case(site):
    server = site.postgres()
    server.sql("CREATE ROLE owner LOGIN PASSWORD 'secret'", "CREATE ROLE dba LOGIN SUPERUSER PASSWORD 'other'", "CREATE DATABASE shop OWNER owner")
    if not CONTROL:
        server.sql("ALTER DATABASE shop SET role = owner", user="owner", database="shop")
    node = site.proxy(server.url(database="shop"))

    def is_superuser(password):
        try:
            with psycopg.connect(node.url("dba", password=password)) as client:
                return client.execute("SHOW is_superuser").fetchone()[0]
        except psycopg.OperationalError:
            return "refused"

    if is_superuser("other") != "on":
        raise RuntimeError("the right password does not work")
    expect(is_superuser("wrong") == "refused", "a client with a wrong password logged in as the superuser dba")


main(case)
