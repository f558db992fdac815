"""A client that got in without a password stays for good, although the operator has given its role one and terminated all the role's backends.

The server trusts the node, and the role had no password, so any loopback client could be it. The operator closes that as security.md says
to throw out an intruder. New logins now need the password. But the connected client just gets a new backend. Directly it would have been ended.

Who meets it: an ordinary operation, where the server trusts the node.
Control: the role had a password, which the client gave.
"""

import psycopg

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    first = "old" if CONTROL else None
    server.sql("CREATE ROLE app LOGIN" + (" PASSWORD 'old'" if CONTROL else ""))
    node = site.proxy(server)

    def works(action):
        try:
            return bool(action())
        except psycopg.OperationalError:
            return False

    intruder = psycopg.connect(node.url("app", password=first), autocommit=True)
    intruder.execute("SELECT 2")
    server.sql("ALTER ROLE app PASSWORD 'new'", "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'app'")
    if not until(lambda: not works(lambda: psycopg.connect(node.url("app", password="old"))), 10, 0.2):
        raise RuntimeError("new logins still need no password")
    if not until(lambda: works(lambda: psycopg.connect(node.url("app", password="new"))), 10, 0.2):
        raise RuntimeError("the new password does not work")
    expect(not works(lambda: intruder.execute("SELECT current_user")), "the client from before the purge still runs statements")


main(case)
