"""A client runs an unnamed statement of 12 MB, two others leave theirs behind, and it binds its own again. It gets 26000. Directly it runs.

Control: there are no other clients.
"""

from rig import CONTROL, SYNC, Bind, Execute, main, same


def case(site):
    server = site.postgres()

    def play(endpoint):
        clients = [endpoint.wire(timeout=120) for _ in range(1 if CONTROL else 3)]
        for client in clients:
            assert client.execute("SELECT 2 --" + "x" * (12 << 20)).ok
        return clients[0].send(Bind(), Execute(), SYNC).read().gist

    same(play(server), play(site.proxy(server)))


main(case)
