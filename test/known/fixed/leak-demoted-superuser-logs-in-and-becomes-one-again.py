"""On PostgreSQL 15 and 16, a role that has lost SUPERUSER logs in anew through a node, becomes postgres, and gives itself the right back for good.

Those versions allow SET SESSION AUTHORIZATION if the role was a superuser when the backend started. For up to login-cache, a new
client gets a backend from before the change. It needs no session from before. Directly it gets 42501. On any version that login is told is_superuser = on.

Who meets it: an ordinary operation (taking the right away), with a holder who logs in within 5 s of it, and had done so in the 5 s before.
Control: the role has not logged in through the node before the change.
"""

from rig import CONTROL, Skip, main, same


def case(site):
    if site.version > 16:
        raise Skip("from 17 on the server checks the role's present right")
    server = site.postgres()
    server.sql("CREATE ROLE ann LOGIN SUPERUSER")
    node = site.proxy(server)
    if not CONTROL:
        node.sql("SELECT count(*) FROM pg_class", user="ann")
    server.sql("ALTER ROLE ann NOSUPERUSER")

    def attempt(endpoint):
        reply = endpoint.wire("ann").query("SET SESSION AUTHORIZATION postgres; ALTER ROLE ann SUPERUSER")
        return reply.gist, server.value("SELECT rolsuper FROM pg_roles WHERE rolname = 'ann'")

    same(attempt(server), attempt(node), "a new login's attempt, and whether the role is a superuser after it")


main(case)
