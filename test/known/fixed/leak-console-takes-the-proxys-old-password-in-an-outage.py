"""The proxy's own password is rotated, and minutes later the primary fails. The console then refuses the right password with 28P01, and takes the old one.

By default the console's only user is the one in `upstream`. The database has refused the old password to the node, which has read the new one
from its file and works with it. In the outage the operator, or a script that is to PAUSE, is told "password authentication failed".

Who meets it: a rotation within 15 minutes of a console login, and then an ordinary fault.
Control: the database stays up.
"""

import psycopg

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql("CREATE ROLE proxy LOGIN SUPERUSER PASSWORD 'old'")
    node = site.proxy(server.url("proxy"), "--upstream-password-file", site.write("password", "old"))

    def login(password):
        try:
            psycopg.connect(node.url("proxy", "pgcarpool", password), connect_timeout=20).close()
            return "admitted"
        except psycopg.OperationalError as error:
            return "called wrong" if "password authentication failed" in str(error) else "put off"

    if login("old") != "admitted":
        raise RuntimeError("the console never worked")
    server.sql("ALTER ROLE proxy PASSWORD 'new'")
    site.write("password", "new")
    server.sql("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'proxy'")
    back = lambda: server.value("SELECT count(*) FROM pg_stat_activity WHERE usename = 'proxy'") != "0" and node.ready()
    if not until(lambda: 'password authentication failed for user "proxy"' in server.log()) or not until(back):
        raise RuntimeError("the node has not changed to the new password")
    if not CONTROL:
        server.stop()
        if not until(lambda: not node.ready()):
            raise RuntimeError("the node stays ready")
    new, old = login("new"), login("old")
    expect(new != "called wrong" and old != "admitted", f"at the console the current password is {new}, and the one that the database has refused is {old}")


main(case)
