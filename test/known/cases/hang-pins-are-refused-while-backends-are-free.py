"""With 24 backends and no other work, the fifteenth client that takes a session's advisory lock waits, and gets 53300.

Control: there are fourteen.
"""

from rig import CONTROL, main, same


def play(endpoint):
    clients = [endpoint.wire() for _ in range(14 if CONTROL else 15)]
    return {client.query("SELECT pg_advisory_lock_shared(1)").code for client in clients}


def case(site):
    server = site.postgres()
    same(play(server), play(site.proxy(server, "--max-backends", 24, "--backend-wait", "4s")))


main(case)
