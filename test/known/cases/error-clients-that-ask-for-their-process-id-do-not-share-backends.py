"""A library asks for pg_backend_pid() at each login. Each such client keeps a backend for life, so with 16 backends the ninth gets 53300.

Control: pg_backend_pid is named in plain-functions, as by an operator whose application only logs the ID.
"""

from rig import CONTROL, main, same

CLIENTS = 20


def play(endpoint):
    clients = [endpoint.wire() for _ in range(CLIENTS)]
    for client in clients:
        if not (reply := client.query("SELECT pg_backend_pid()")).ok:
            return reply.code
    return None


def case(site):
    server = site.postgres()
    node = site.proxy(server, "--max-backends", 16, "--backend-wait", "2s", *(["--plain-functions", "pg_backend_pid"] if CONTROL else []))
    same(play(server), play(node), "the first error")


main(case)
