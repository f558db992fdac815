"""A superuser is demoted while it has a REPEATABLE READ transaction open. In that, it terminates a superuser's client by the ID from
pg_backend_pid(). The server refuses with 42501; through a node the client is ended. In reverse, such a transaction may not signal the
client of a role that was made since, not even as a superuser.

Promise: P140 (under the server's rules).
Cause: session/signal.go, permitSQL reads rolsuper from pg_roles, under the caller's snapshot. The server reads the present catalog.
Control: READ COMMITTED.
"""

from rig import CONTROL, main, same


def case(site):
    server = site.postgres()

    def play(endpoint, name):
        server.sql(f"CREATE ROLE {name} LOGIN SUPERUSER")
        former = endpoint.wire(name)
        former.must(f"BEGIN ISOLATION LEVEL {'READ COMMITTED' if CONTROL else 'REPEATABLE READ'}; SELECT count(*) FROM pg_class")
        server.sql(f"ALTER ROLE {name} NOSUPERUSER")
        victim = endpoint.wire()
        pid = victim.must("SELECT pg_backend_pid() AS pid")[0][0]
        former.must("SELECT count(*) FROM pg_proc")  # a new lock, at which its backend hears of the change
        return former.query(f"SELECT pg_terminate_backend({pid})").code, victim.query("SELECT pg_sleep(0.2)").ok

    same(play(server, "a"), play(site.proxy(server, "--max-backends", 24), "b"), "the call's error, and whether the superuser's client lives")


main(case)
