"""An administrator who has been locked out gets back into the console with the old password as soon as the database is down, and pauses the node.

The role gets a new password and NOLOGIN. The database refuses the old password, the node ends the open console for that, and refuses a new login.
Then PostgreSQL is restarted, or fails over. Meanwhile the old password opens the console again, and PAUSE holds every client after the database is back.

Who meets it: an ordinary fault, within 15 minutes of the locked-out role's last console login.
Control: the database stays up.
"""

import psycopg

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres(hba="host all postgres all trust\nhost all all all scram-sha-256\n")
    server.sql("CREATE ROLE ops LOGIN PASSWORD 'old'")
    node = site.proxy(server, "--admin-users", "ops")

    def console():
        return psycopg.connect(node.url("ops", "pgcarpool", "old"), autocommit=True, cursor_factory=psycopg.ClientCursor, connect_timeout=20)

    def works(action):
        try:
            action()
            return True
        except psycopg.OperationalError:
            return False

    earlier = console()
    server.sql("ALTER ROLE ops NOLOGIN PASSWORD 'new'")
    if not until(lambda: not works(lambda: earlier.execute("SHOW VERSION")), 20, 0.2) or not until(lambda: not works(console), 20, 0.2):
        raise RuntimeError("the role was never locked out")
    if 'password authentication failed for user "ops"' not in server.log():
        raise RuntimeError("the database itself has not refused the old password")
    if not CONTROL:
        server.stop()
        until(lambda: not node.ready())
    entered = works(lambda: console().execute("PAUSE"))
    if not CONTROL:
        server.start()
    expect(not entered, f"the refused password opened the console again, and ran PAUSE; /readyz now says {node.get('/readyz')}")


main(case)
