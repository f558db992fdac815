"""A role gets a default that needs a right. Its connected clients got that on new backends, so their triggers stopped firing.

A role with the right keeps its old value. No backend can have that for another role, so its client is refused. Control: nothing changes.
"""

from rig import CONTROL, main, same

SETUP = """CREATE ROLE boss LOGIN SUPERUSER; CREATE ROLE granted LOGIN; CREATE ROLE app LOGIN;
GRANT SET ON PARAMETER session_replication_role, deadlock_timeout TO granted"""
READ = "BEGIN; SELECT current_setting('session_replication_role'), current_setting('deadlock_timeout')"


def case(site):
    server = site.postgres(fsync="off")
    server.sql(SETUP)
    node = site.proxy(server)
    for user in ("boss", "granted", "app"):
        direct, clients = server.wire(user=user), [node.wire(user=user) for _ in range(6)]
        if not CONTROL:
            server.sql(f"ALTER ROLE {user} SET session_replication_role = replica; ALTER ROLE {user} SET deadlock_timeout = '5s'")
        old = direct.must(READ)
        for reply in [client.query(READ) for client in clients]:
            if (user, reply.code, reply.rows) != ("app", "42501", []):
                same(old, reply.rows, user)
        same(server.sql(READ, user=user), node.sql(READ, user=user), f"a new client of {user}")
        for client in clients:
            client.close()


main(case)
