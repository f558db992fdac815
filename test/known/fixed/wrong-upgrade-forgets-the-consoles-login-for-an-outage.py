"""After an UPGRADE the console refuses, while the database is down, the login that worked a moment before.

The operator runs PAUSE and UPGRADE (the changelog says "PAUSE first"), and stops PostgreSQL for its own update. Now the console
gives 57P03, so nothing can be shown, reloaded or resumed until a server is back.

Who meets it: an outage or restart after an upgrade, with no console login between them. It shows on f9b920d too.
Control: RELOAD in place of UPGRADE.
"""

import psycopg2

from rig import CONTROL, expect, main, until

METHODS = {"postgres": "trust", "scram": "scram-sha-256", "hashed": "md5", "plain": "password"}


def case(site):
    server = site.postgres(hba="".join(f"host all {user} 127.0.0.1/32 {method}\n" for user, method in METHODS.items()))
    server.sql("CREATE USER scram PASSWORD 'pw'; CREATE USER plain PASSWORD 'pw'; SET password_encryption = md5; CREATE USER hashed PASSWORD 'pw'")
    node = site.proxy(server, "--admin-users", ",".join(METHODS))

    def works(user, password):
        try:
            connection = psycopg2.connect(node.url(user, "pgcarpool", password))
        except psycopg2.OperationalError:
            return False
        connection.autocommit = True
        connection.cursor().execute("SHOW CLIENTS")
        connection.close()
        return True

    assert all(works(user, "pw") for user in METHODS)
    node.console("PAUSE")
    node.console("RELOAD" if CONTROL else "UPGRADE")
    server.stop()
    assert until(lambda: "cannot reach" in node.log(), 60)
    admitted = [[user for user in METHODS if works(user, password)] for password in ("wrong", "pw")]
    expect(admitted == [["postgres"], list(METHODS)], f"with a wrong and a right password, the console admits {admitted}")


main(case)
