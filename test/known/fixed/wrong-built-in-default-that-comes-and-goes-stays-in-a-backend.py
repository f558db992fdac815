"""A role that has no default gets one for a built-in setting, and loses it again while one backend logs in. Clients got the value that had gone.

The relay only times the two ALTER ROLE commands. Control: they both come before that login.
"""

from rig import CONTROL, main, same

DEFAULTS = {"search_path": "other", "TimeZone": "'Asia/Tokyo'", "statement_timeout": "'1h'", "role": "other", "session_replication_role": "replica"}


def play(server, relay, node, user, name, value):
    server.sql(f"CREATE ROLE {user} LOGIN IN ROLE other")
    clients, read = [node.wire(user=user) for _ in range(8)], f"BEGIN; SHOW {name}"
    seen, steps = set(clients[0].must(read)), [f"SET {name} = {value}", f"RESET {name}"]

    def inspect(direction, data):
        starts, is_ready = f"user\0{user}\0".encode() in data, direction == "down" and f"session_authorization\0{user}\0".encode() in data
        while steps and (starts and (CONTROL or len(steps) == 2) or is_ready and len(steps) == 1):
            server.sql(f"ALTER ROLE {user} {steps.pop(0)}")
        return True

    relay.inspect = inspect
    seen |= {client.must(read)[0] for client in clients[1:]}
    if steps:
        raise RuntimeError("no backend has logged in")
    same(set(server.sql(read, user=user)), seen, name)
    for client in clients:
        client.close()


def case(site):
    server = site.postgres(fsync="off")
    server.sql("CREATE ROLE other")
    relay = site.relay(server)
    node = site.proxy(relay)
    for n, default in enumerate(DEFAULTS.items()):
        play(server, relay, node, f"app{n}", *default)


main(case)
