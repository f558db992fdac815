"""After a role's password is set again, a restart of the server ends its idle clients that had logged in earlier, even within a pause and after a login with the new password.

Control: the password is not set again.
"""

import contextlib

import psycopg2

from rig import CONTROL, Bug, main, until


def logs_in(node):
    with contextlib.suppress(psycopg2.OperationalError), contextlib.closing(psycopg2.connect(node.url("app", password="secret"))) as client:
        client.cursor().execute("SELECT count(*) FROM pg_class")
        return True
    return False


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql("CREATE ROLE app LOGIN PASSWORD 'secret'")
    node = site.proxy(server)
    idle = psycopg2.connect(node.url("app", password="secret"))
    idle.autocommit = True
    idle.cursor().execute("SELECT count(*) FROM pg_class")
    if not CONTROL:
        server.sql("ALTER ROLE app PASSWORD 'secret'")
    node.console("PAUSE")
    server.stop()
    server.start()
    node.console("RESUME")
    if not until(lambda: logs_in(node), 30):
        raise RuntimeError("no new login succeeded")
    try:
        idle.cursor().execute("SELECT count(*) FROM pg_class")
    except psycopg2.Error as error:
        raise Bug(f"the idle client got {error}") from None


main(case)
