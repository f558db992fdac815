"""A console that was opened without a password outlives its role: after DROP ROLE it still runs PAUSE, for as long as it stays connected.

Directly, the operator ends a role's sessions with pg_terminate_backend. A console has no backend, and neither SHOW CLIENTS nor KILL knows it. One that gave a
password is ended at its next command once the database refuses the login. One that came in by `trust` is never checked again, even if the role is made anew with a password.

Who meets it: an ordinary operation, where an administrator has no password and comes over loopback. Taking the name out of admin-users, with a RELOAD, ends it.
Control: the role has a password.
"""

import psycopg

from rig import CONTROL, expect, main, until


def case(site):
    server = site.postgres()
    password = "old" if CONTROL else None
    server.sql("CREATE ROLE ops LOGIN" + (" PASSWORD 'old'" if CONTROL else ""))
    node = site.proxy(server, "--admin-users", "ops", "--login-cache", "1s")

    def connect():
        return psycopg.connect(node.url("ops", "pgcarpool", password), autocommit=True, cursor_factory=psycopg.ClientCursor, passfile=f"{site.dir}/none")

    def fails(action):
        try:
            action()
        except psycopg.OperationalError:
            return True

    console = connect()
    server.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'ops'", "DROP ROLE ops", "CREATE ROLE ops LOGIN PASSWORD 'new'")
    if not until(lambda: fails(connect)):
        raise RuntimeError("a new login still works")
    ended = until(lambda: fails(lambda: console.execute("SHOW VERSION")), 8, 0.2) or fails(lambda: console.execute("PAUSE"))
    expect(ended, f"8 s after its role was dropped and made anew with a password, the old console ran PAUSE; /readyz says {node.get('/readyz')}")


main(case)
