"""A superuser's client has asked for pg_backend_pid(). Its role is renamed, and an ordinary role is made under the old name.
That role's pg_terminate_backend of the real process ID ends the superuser's client; the server refuses with 42501.
With no namesake, or with the role dropped, not even a superuser may end that client by its real ID (42501).

Promise: P140 (under the server's rules), P168.
Cause: session/signal.go, Manager.Target and permitSQL look the target's role up by the name that it had at login, not by OID.
shownTo (session/shown.go) sends real process IDs there too.
Control: the new role has another name.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()

    def play(endpoint, name):
        server.sql(f"CREATE ROLE {name} LOGIN SUPERUSER")
        victim = endpoint.wire(name)
        pid = victim.must("SELECT pg_backend_pid() AS pid")[0][0]
        other = f"{name}_new" if CONTROL else name
        server.sql(f"ALTER ROLE {name} RENAME TO {name}_admin", f"CREATE ROLE {other} LOGIN")
        code = endpoint.wire(other).query(f"SELECT pg_terminate_backend({pid})").code
        return code, victim.query("SELECT pg_sleep(0.2)").ok

    same(play(server, "a"), play(site.proxy(server, "--max-backends", 24), "b"), "the call's error, and whether the superuser's client lives")


main(case)
