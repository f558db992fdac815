"""A custom default comes and goes during a backend's login, while other logins read defaults too, and something then removes its traces.

No client gets the value that has gone. The relay only times the commands. Control: they all come before that login.
"""

from rig import CONTROL, main, same

READ = "BEGIN; SELECT current_setting('app.tenant', true)"


def play(server, relay, node, user, erase):
    server.sql(f"CREATE ROLE {user} LOGIN")
    admin, clients = server.wire(), [node.wire(user=user) for _ in range(6)]
    seen, steps = set(clients[0].must(READ)), ["SET app.tenant = 'passing'", "RESET app.tenant"]

    def inspect(direction, data):
        starts, is_ready = f"user\0{user}\0".encode() in data, direction == "down" and f"session_authorization\0{user}\0".encode() in data
        if starts:
            server.wire(user="bystander").close()
        while steps and (starts and (CONTROL or len(steps) == 2) or is_ready and len(steps) == 1):
            admin.must(f"ALTER ROLE {user} {steps.pop(0)}")
            if not steps:
                erase(admin, user)
        return True

    relay.inspect = inspect
    seen |= {client.must(READ)[0] for client in clients[1:]}
    if steps:
        raise RuntimeError("no backend has logged in")
    same(set(server.sql(READ, user=user)), seen, user)
    for client in (admin, *clients):
        client.close()


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE ROLE bystander LOGIN; ALTER ROLE bystander SET work_mem = '9MB'")
    relay = site.relay(server)
    node = site.proxy(relay)
    play(server, relay, node, "login", lambda _, user: server.wire(user=user).close())
    play(server, relay, node, "reset", lambda admin, user: admin.must(f"ALTER ROLE {user} RESET ALL"))
    play(server, relay, node, "vacuum", lambda admin, _: admin.must("VACUUM pg_db_role_setting"))
    server.wire().must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")  # so the dead entry stays, and must not shut the role out
    play(server, relay, node, "behind_a_long_transaction", lambda *_: None)
    server.sql("ALTER SYSTEM SET track_counts = off", "SELECT pg_reload_conf()")
    play(server, relay, node, "uncounted", lambda _, user: server.wire(user=user).close())


main(case)
